# Dropping names from a document outlived its cancel

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** Six queries of `jsonb - text[]`, with 400,000 names on each side, kept cores busy after their timeouts.

**Cause.** Each item was compared with each name, and nothing checked for a cancel meanwhile.

**Fix.** The names are a hash set, so the work is linear. `array_position` checks at each row.

**Cost.** None known.

**Test.** [The script](../../scripts/bugs/mended/array_functions_outlive_their_cancel.py). `array_position` has none.
