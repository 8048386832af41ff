# An outdated view with history gives new rows the old values (open)

**Found by.** A reading of the docs' known limits, and then a run, both by a model.

**How it shows.** After an upgrade, a view whose query now has other values keeps its old graph if it has history. `system.views` names it.

**Cause.** Its history is inside the old graph's state, and nothing else has it.

**Designs.** None was built. Changing the kernels in place would retract each earlier row with another value than it was added with, which leaves rows
that never go. It cannot change a column's type either. An exact way is to fill the new graph, retract all unexpired rows from the old one, and add what is left of
its groups to the new ones. That needs a mapping between two graphs' states, which exists only where both are one aggregate with the same keys.
