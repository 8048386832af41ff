# An unused `WITH RECURSIVE` query did not type its parameters

**Found by.** The generator of statements, once it had `WITH RECURSIVE`.

**How it showed.** A parameter that stood only in such a query was described as `text`. If it was the last, it was not counted, and the driver would not send it.

**Cause.** A `WITH` query is bound once on trial, to type its parameters where they are written. Recursive ones were left out, since their own name was not yet known.

**Fix.** The trial binds a recursive query as a use of it does.

**Test.** `an_open_parameter_has_the_type_of_its_first_use`.
