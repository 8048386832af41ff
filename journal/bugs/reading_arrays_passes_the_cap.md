# Making arrays and documents of text passed the cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** An `int[]` of 30 MB, `string_to_array` of as much, and a cast of numbers with large exponents to `jsonb` each passed 512 MiB.

**Cause.** Each element was an allocation until the whole array was read. `string_to_array` reserved after it had split. The cast reserved nothing.

**Fix.** Elements go straight into their column. The other two reserve as they go. Errors keep their words and their order, since views store them.

**Cost.** A query whose casts make more `jsonb` in one batch than functions may have gets `53200`.

**Left.** An array's column itself is not reserved, and nor is a `jsonb` that `COPY` reads or that is an array's element.

**Test.** `arrays_and_documents_are_made_of_text_within_the_cap`. Without the fix its node of 256 MiB took 377.
