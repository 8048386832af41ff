# CREATE TABLE AS made a later error report a commit

**Found by.** An independent test of the clients, run by a model.

It is the same bug as [table_as_reports_a_lost_write_as_committed](table_as_reports_a_lost_write_as_committed.md), which
has the cause, the fix and the test.
