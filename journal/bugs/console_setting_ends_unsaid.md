# A setting ended unsaid

**Found by.** An independent test of the console, run by a model.

**How it showed.** After `SET search_path`, the next run read another table.

**Cause.** Each run is a connection of its own.

**Fix.** The answer and the manual say so. Keeping settings between runs would be a new feature.

**Cost.** None.

**Test.** In a browser: "a setting is said to end with its run". It fails without the fix.
