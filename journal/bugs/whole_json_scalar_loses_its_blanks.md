# A whole `json` scalar lost the blanks before it

**Found by.** A comparison with PostgreSQL, run by a model.

**How it showed.** `' 1.50'::json #>> '{}'` gave `1.50`. PostgreSQL keeps the blanks before a number or a boolean, and drops those after it.

**Cause.** Every part was trimmed at both ends.

**Fix.** From format 5, `#>>` of a `json` has a kernel that keeps them for an empty path.

**Cost.** Views of 0.3.0 keep the old result.

**Test.** The end of `json.sql`, which PostgreSQL judges. It was seen to fail without the fix.
