# A view over `cbrt` could drift between nodes

**Found by.** The model that mended [the same for `sin` and `exp`](sine_differs_between_nodes.md), by reading.

**How it showed.** `cbrt(27)` was 3.0000000000000004 with the GNU C library, where other libraries give 3. No cluster was run with nodes that differ.

**Cause.** It was the C library's, to have PostgreSQL's digits.

**Fix.** It gives the nearest double too. Stored graphs keep their kernel, and the review at an upgrade finds those views.

**Cost.** For 384 of the integers up to 1,000, the last digit now differs from that of a PostgreSQL on the GNU library.

**Test.** The end of `numbers.slt`. `generated_doubles_match_postgres` had demanded the library's digits.
`generated_sines_and_logarithms_are_the_nearest_doubles` demands instead the double that is nearest to PostgreSQL's root of 60 places.
