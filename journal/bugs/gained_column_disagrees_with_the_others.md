# A gained column disagreed with the others

**Found by.** An independent test, run by a model.

**How it showed.** A view with the rows 100, which had expired, and 2 gained a `max`. Every reader got a sum of 102 and a maximum of 2.

**Cause.** An aggregate that the old groups cannot supply started with the live rows, and only the creator was told.

**Fix.** The node offers such a view the history only `WITH (partial_columns)`. Otherwise it is an ordinary replacement, which the catalog refuses if there is history. A new column that follows from a partial one needs the option too, and a whole column can no longer be redefined as a partial one.

**Other ways and wrong guesses.** NULL for groups with history would also be a wrong maximum, and the one group of a total always has some.

**Cost.** A program that added such a column needs the option. Columns that 0.3.0 has added stay partial.

**Test.** `inheritance.slt`. It was written with the fix, and only the script was seen to fail without it.
