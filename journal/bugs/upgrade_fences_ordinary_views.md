# The upgrade fenced ordinary views

**Found by.** An independent test of upgrades, run by a model.

**How it showed.** A view with history and `sum(greatest(kwh, 0) * price)` got `55000` once the upgrade from 0.3.0 had finished.

**Cause.** Our recall of cast arrays asked every function under a cast for its type, with no arguments. DataFusion's own functions index theirs, and the recall took the panic for a graph that cannot be checked.

**Fix.** `returns` passes as many types as the call has arguments.

**Cost.** None.

**Test.** `no_view_is_recalled_for_casting_what_a_function_gives`. It fails without the fix.
