"""Promise: `search_path` works as in PostgreSQL, and `load` gives back what `export` wrote.

Trigger: the URL has `options=-csearch_path=staging`, and both `staging.rates` and `public.rates` exist.
`export rates` reads the first. `load rates`, with the same URL, overwrites the second.
Right: `public.rates` is untouched, as the load goes to `staging` or is refused.
The control names `staging.rates`.
"""

from _load import CONTROL, bench

with bench("public.rates is untouched") as b:
    b.sql("CREATE SCHEMA staging")
    for schema, price in ("public", 30), ("staging", 999):
        b.sql(f"CREATE TABLE {schema}.rates (id int PRIMARY KEY, price int)")
        b.sql(f"INSERT INTO {schema}.rates VALUES (1, {price})")
    b.sql("FLUSH")
    url = b.cluster.url() + "&options=-csearch_path%3Dstaging"
    b.cluster.url = lambda: url
    name = "staging.rates" if CONTROL else "rates"
    assert b.run("export", name, "rates.csv") == 0
    b.run("load", name, "rates.csv")
    b.expect("public.rates", b.rows("SELECT * FROM public.rates"), [(1, 30)])
