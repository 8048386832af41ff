# A view goes on filling after its text has timed out

**Found by.** An independent test of the fixes to transactions, run by a model.

**How it showed.** A `CREATE MATERIALIZED VIEW` that was sent with other definitions or a write timed out, and the view was filled all the same.

**Why it stays.** The text had committed before the fill began, and the client is told so, with `40003`. Giving the view up would leave the
rest of the text without it, which is [the bug that was fixed](known_kw2_block_commits_in_part.md). `DROP` stops the fill.
