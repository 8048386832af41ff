# `restore --table` left out comments and plain views

**Found by.** An independent test of backups, run by a model.

**How it shows.** The command succeeds without them, and refuses any materialized view that reads a plain one.

**Cause.** It copied only the table and its materialized views.

**Fix.** It copies all that `DROP TABLE ... CASCADE` takes of views, and their comments. A first try missed that the names of the sources behind a plain view include its id.

**Test.** `plain_views_and_comments_come_back` (`tidemark/tests/keeping/one_table.rs`), which failed without the fix.

**Cost.** None.
