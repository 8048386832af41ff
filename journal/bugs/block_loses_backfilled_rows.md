# A block's new view missed the block's old rows

**Found by.** An independent test of the lives of views and of transactions, run by a model.

**How it showed.** One block created a stream with a retention and its rollup, and loaded last year's rows. While
another connection was truncating something else, the rollup lacked those rows, and the table hid them.

**Cause.** The view got the block's write only if its fill happened to start in the epoch of the commit. A later fill
leaves out expired rows.

**Fix.** A view that reads only what its own block creates needs no fill. Its cohort serves from the epoch of the
commit, and takes the write as new rows. Any other new view is filled after the commit, but
[starts at it](rows_that_expire_in_a_block_are_lost.md).

**Failed attempt.** For those other views, the first fix refused a block that wrote expired rows. That missed rows
which expired later, and trusted the gateway's clock.

**Not taken.** Waiting until a fill can start: a fill that starts over loses the rows all the same. Refusing every
such block: this is how one migrates.

**Test.** `a_blocks_view_of_its_own_table_is_served_at_once_though_another_fill_runs`, and `view_blocks.slt`.
