# A regclass that passed a subquery or a CASE gave its OID

**Found by.** The model that mended [its cast to text](regclass_as_text_is_an_oid.md).

**How it showed.** `SELECT r FROM (SELECT 't'::regclass AS r) z` gave `16392`. So did `CASE`, `coalesce`, `WITH`, `VALUES` and `UNION`.

**Cause.** The engine has no such type, and the name was shown only where the cast itself stood.

**Fix.** `pg_catalog/names.rs` follows the type through the statement's syntax. A `*` that it cannot spell out, as after `USING`, gets `0A000`.

**Not chosen.** A column type of its own, which stored data would have had to know.

**What is left.** [Some results](rare_sql_answers_differ.md) are ordered by its name, and it stays a number in some correlated subqueries.

**Cost.** That refusal.

**Test.** "It stays one through subqueries" in `dialect.slt`.
