# A fill with forget_expired counts a late change (open)

**Found by.** It was suspected from reading, and shown by an independent test of views, run by a model.

**How it shows.** A reader of a view with a retention is replaced `WITH (forget_expired)`. During the fill a row of 1 kWh expires, and gets a late reading of 100. The new reader has 101 and its sibling 1.
It is not listed as outdated. From reading, a new reader does the same.

**Cause.** A fill counts retention from its start, for new changes too. [Other fills are given up](fill_counts_late_change.md) if the served reader gets history meanwhile.

**Designs not built.** Giving this one up would [never end](first_retention_is_never_accepted.md) while rows go on expiring. Dropping the late change needs a second clock, and a way to tell that change
from the fill's own rows, with which it is added up.

**Not fixed.** Neither was tried. [The script](../../scripts/bugs/open/forgetful_fill_counts_late_change.py) is an expected failure.
