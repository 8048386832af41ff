# A regclass gave its OID as text

**Found by.** An independent test of clients, run by a model.

**How it showed.** `'t'::regclass::text` gave `16386`.

**Cause.** A `regclass` or `regtype` is an OID here, and got its name only as a whole item of the result.

**Fix.** It also gets it where it is cast to text, or is an operand of `||`, `concat`, `concat_ws` or `format`.

**Not covered.** One that has passed through a subquery's column or a `CASE` was [mended later](regclass_through_subquery_is_an_oid.md).

**Cost.** None.

**Test.** "As text it is a name too" in `dialect.slt`.
