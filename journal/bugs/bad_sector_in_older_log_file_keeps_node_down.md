# A bad sector in an older log file keeps a node down

**Found by.** An independent test of suspected bugs, run by a model.

**How it shows.** Reads of an older log file give `EIO`. The node exits at each start with `pread`, and names no file.

**Cause.** `raft-engine` drops the error's number, which is how damage is told from a passing failure.

**Fix.** A read that fails in the engine is made again through the standard library, which keeps the number. That serves a running node too, though only the start is tested.

**Test.** `scripts/bugs/mended/bad_sector_in_older_log_file_keeps_node_down.py`.

**Cost.** None.
