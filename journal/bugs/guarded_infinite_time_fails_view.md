# An infinite time failed views that discard it

**Found by.** An independent test of views, run by a model.

**How it showed.** A view with `extract` or `to_char` above a join failed on an infinite time that its join, its `now()` window or a `CASE` ruled out. Its query answered.

**Cause.** The planner's list of functions, kept by name and far from them, said that these never fail. That was true before there were infinite times. So they were computed below the join, with no deferral of their failure.

**Fix.** `Fails` (crates/sql/src/functions/failure.rs) names every kernel. It replaces that list and the binder's. Two other tests remain, which take any call to be able to fail. From format 5 such a failure is deferred as an overflow is. A view of 0.3.0 keeps its graph, and so this fault, until it is filled again. Mostly it fails openly. But where a join's condition compares such a field with the other side, it leaves the row out though its query fails. A recall cannot see the rows, and would fence every sound view of that shape, so there is none.

**Wrong turns.** At first shared aggregates and rollups avoided such keys too. They had been right, and the new graphs lost erasure and gained columns for some views, as a run beside 0.3.0 showed. inheritance_time_fields.slt guards that.

**Cost.** Below a join, such a field is computed twice, and its groups have a further key. None of the demo's views has one.

**Test.** `an_infinite_time_fails_no_view_that_discards_or_guards_it` crosses eight functions with twelve shapes, and `an_infinite_time_fails_a_view_only_while_a_joined_row_needs_its_field` shows that no failure is lost. The tester's script fails on 0.3.0 and holds now; these were run only with the fix.
