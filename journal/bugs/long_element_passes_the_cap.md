# A subscript copied a long element past the cap

**Found by.** An independent test of crashes, hangs and memory, run by a model, which saw it once.

**How it showed.** A subscript of a constant array of long texts took 856 MiB of 512 in a query, and 641 in a view.

**Cause.** It copied the element for each row, and reserved nothing.

**Fix.** It reserves first, as a [repeated constant](constant_document_passes_the_cap.md) does.

**Cost.** The elements are measured before they are copied.

**Test.** `a_long_element_that_many_rows_pick_stays_within_the_cap`, which fails on 0.3.0.
