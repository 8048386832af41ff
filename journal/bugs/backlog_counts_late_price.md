# A reader counted a late price while its source was behind

**Found by.** The model that first tried to mend [late readings](known_kw1_backlog_counts_late_change.md), as the case that its attempt missed.

That page has the cause, the fix and the tests.
