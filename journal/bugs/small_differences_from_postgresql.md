# Small differences from PostgreSQL that stay

**Found by** earlier comparisons with PostgreSQL 15, run by models. Each was judged again.

| difference | why it stays |
|---|---|
| `width_bucket` next to a bucket's upper bound | PostgreSQL 15 rounds a quotient up, and names the wrong bucket. Ours is exact. |
| Which of `1.0` and `1.00` stands for a group | PostgreSQL's choice follows from its plan and the rows' order, so there is no one answer to match. The values are equal. |
| Zones before 1970 | Ours are IANA's main data. Debian builds PostgreSQL's with the optional `backzone` file, and so gives `Europe/Oslo` a history of its own. To switch would change the meaning of every stored view in such a zone. |
| Last digits of `sin` and its like | [Ours are the nearest doubles](sine_differs_between_nodes.md). |
| `cbrt` | It is the C library's, as in PostgreSQL, so a view could drift between nodes whose libraries differ. That was never seen. The nearest double would differ from PostgreSQL for 406 of the first 1,000 cubes. |
