# A serializable transaction could remove rows

**Found by.** A reading of the code, by a model.

**How it showed.** `SERIALIZABLE` refuses writes, but took `DROP` and a stream's `TRUNCATE`. Two transactions could each
read one table and empty the other's, which no serial order gives.

**Cause.** Definitions were checked only against `READ ONLY`.

**Fix.** One that has read a table gets `0A000` for those, at the statement or at the commit. Other definitions change no
row that it could have read, and still work.

**Cost.** That refusal.

**Test.** The last case of `definitions_together.slt`.
