# A large INSERT committed without room

**Found by** an independent test of storage, run by a model.

**How it showed.** The spool fitted the disk, but not its rows as well. It committed, and its table could not be read again.

**Cause.** Nothing asked for room before the commit, after which no piece can be refused.

**Fix.** The gateway first asks each replica's node for twice its share of the rows. A node counts what it has promised to other spools. Without a majority the commit gets `53100`.

**Cost.** One call to each of those nodes, from format 5 on. Some loads are refused that would just have fitted.

**Test.** [The script](../../scripts/bugs/mended/spool_without_room_blocks_its_table.py), which shows the bug without the fix. `a_large_insert_that_is_refused_gives_its_room_back` (limits) was meant to, but passes without it.

**Not fixed.** Ordinary writes, and the spool's own views, can still take the room afterwards. Its tables then wait for a `DROP` or a larger disk.
