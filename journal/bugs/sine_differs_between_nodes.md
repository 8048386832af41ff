# A view over `sin` or `exp` could drift between nodes

**Found by.** A reading of the code, by a model.

**How it showed.** A row is taken out of a view by computing it again, perhaps on another node. The same GNU C library gave another last digit for 121 of 200,000 sines
and 131 exponentials once its use of fused multiplication was turned off, as on an older processor. No cluster was run with such nodes.

**Cause.** These functions were the C library's, to have PostgreSQL's digits.

**Fix.** They give the nearest double, by the crate `pxfm`. Stored graphs keep their kernels, and the review at an upgrade finds those views.

**Designs not built.** The crate `libm` is the same everywhere too, but is not rounded to the nearest. Refusing a node whose library differs would stop rolling
updates of the system, and would not notice all nodes changing.

**Cost.** Of 8,000 arguments, 3 to 14 now differ in the last digit from the GNU library's `sin`, `cos`, `exp` and `ln`, and 1,317 from its `log10`. Speed was not measured.
`cbrt` [followed later](cube_root_differs_between_nodes.md).

**Test.** The end of `numbers.slt`, whose values were worked out to 60 digits. `generated_doubles_match_postgres` had demanded the library's digits.
`generated_sines_and_logarithms_are_the_nearest_doubles` takes over these functions. It is exact where PostgreSQL has a numeric form, and lets the
trigonometric ones differ from the library by one in the last place, for ten arguments in 999.
