"""Making an array or a jsonb of text stays within --memory.

Triggers: an int[] parameter of 30 MB, which one message may have. `string_to_array` of a text of
30 MB. A cast to jsonb of 2,000 texts of 7 kB, whose numbers have large exponents.
Expected: an answer, or 53200 or 54000, at 512MiB. The node is killed at twice its cap.
Control: the same texts are only measured.
"""

from _cap import IS_CONTROL, within_cap

N, REFUSALS = 15_000_000, ["53200", "54000", "0A000"]
LIST, LETTERS = "{" + "1," * (N - 1) + "1}", "repeat('a', 30000000)"
EXPONENTS = "('[' || repeat('1e4000,', 1000) || i || ']')"
SERIES = "FROM generate_series(1, 2000) i"
if IS_CONTROL:
    statements = [
        ("SELECT length(%s::text) > 0", [LIST]),
        f"SELECT length({LETTERS}) > 0",
        f"SELECT min(length({EXPONENTS})) > 0 {SERIES}",
    ]
else:
    statements = [
        ("SELECT cardinality(%s::int[]) > 0", [LIST]),
        f"SELECT cardinality(string_to_array({LETTERS}, NULL)) > 0",
        f"SELECT min(jsonb_array_length({EXPONENTS}::jsonb)) > 0 {SERIES}",
    ]
names = ["parameter", "string_to_array", "cast to jsonb"]
within_cap(
    [(name, [], sql, [(True,), *REFUSALS]) for name, sql in zip(names, statements, strict=False)],
    512,
)
