# One long document killed nodes again after every restart

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A hundred views kept each area's latest event. One `jsonb` of 16 MB took each node past twice its memory.

**Cause.** The [guard for long texts](long_value_kills_nodes_for_good.md) tested for the type `text` in four places. Documents and arrays came later.

**Fix.** Every such guard asks `can_be_long` and measures with `value_bytes` (crates/sql/src/batch.rs). A type is long unless it is known to be short.

**Cost.** Views that would copy a document or array past their memory are suspended, as for a text. The lengths of arrays are measured where they enter a cohort.

**Test.** `a_long_value_that_views_would_copy_past_the_cap_suspends_only_them`, which fails on 0.3.0.
