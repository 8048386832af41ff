# An upgrade made a right rollup wrong

**Found by.** An independent test of upgrades and `recover`, run by a model.

**How it showed.** The last release had [deleted fresh rows](sweep_deletes_a_fresh_row.md) from a view. Its rollup had got them, and was right with 6001.
Seconds after the upgrade the view was whole, and the rollup had 6065 for good.

**Cause.** [An earlier fix](upgrade_leaves_spoiled_view_under_reader.md) rewires the readers of a doubted view: they get its old rows as deletions and its new ones as insertions.
That takes the old rows to be those that they were given, but the sweep's deletions reach no reader.

**Fix.** The review notes the views whose stored graph could lose a row in that way. No reader is rewired from one, by an upgrade or by `CREATE OR REPLACE`,
and an upgrade fills none from it. They keep their state, and are listed unless they have history.

Withholding just the rows that only the new view has would be wrong too: a reader that was created after the loss lacks them. Nothing tells which rows a reader has.

**Cost.** Such a view stays without its lost rows until they change or expire. It cannot be replaced under a reader with history without `forget_expired`, even if it has lost nothing.

**Tests.** `no_reader_is_rewired_from_a_view_that_may_lack_its_rows_or_filled_from_it` (catalog), and
`a_view_is_renewed_under_a_reader_unless_its_sweep_could_delete_a_fresh_row` (views).
