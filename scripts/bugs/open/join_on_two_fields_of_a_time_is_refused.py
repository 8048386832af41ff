"""Promise: a join on two fields of one time, such as its year and its month, is refused with an internal message.

Trigger: `ON extract(year FROM ts) = b.year AND extract(month FROM ts) = b.month`, also in EXISTS, IN and
DELETE ... USING. The error is 0A000, "Projections require unique expression names". Views accept it.
Right: PostgreSQL's rows. The control adds 0 to one of the fields.
"""

from cases import Case, judge

SETUP = [
    "CREATE TABLE sales (id int PRIMARY KEY, ts timestamptz)",
    "CREATE TABLE budgets (y int, m int, amount int, PRIMARY KEY (y, m))",
    "INSERT INTO sales SELECT g, timestamptz '2024-01-15Z' + g * interval '1 month' FROM generate_series(0, 40) g",
    "INSERT INTO budgets VALUES (2024, 2, 10), (2025, 1, 20)",
    "FLUSH",
]
ON = "extract(year FROM ts) = y AND extract(month FROM ts) = m"
APART = (") = m", ") + 0 = m")
judge(
    SETUP,
    [
        Case(
            "join",
            f"SELECT id, amount FROM sales JOIN budgets ON {ON} ORDER BY 1",
            APART,
            "1|10, 12|20",
        ),
        Case(
            "date_part",
            "SELECT count(amount) FROM sales LEFT JOIN budgets"
            " ON date_part('year', ts) = y AND date_part('month', ts) = m",
            APART,
            "2",
        ),
        Case(
            "EXISTS",
            f"SELECT count(*) FROM sales WHERE EXISTS (SELECT FROM budgets WHERE {ON})",
            APART,
            "2",
        ),
        Case(
            "DELETE",
            f"DELETE FROM sales USING budgets WHERE {ON}; SELECT count(*) FROM sales",
            APART,
            "39",
        ),
    ],
)
