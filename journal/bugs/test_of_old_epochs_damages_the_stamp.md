# A test of old epochs sometimes damages the wrong file

**Found by** repeated runs of the whole suite, with its folders in memory.

**How it showed.** `history_in_the_logs_files_outlasts_restarts_damage_and_an_emptied_node` gave up waiting for a damaged file to go, in one run of several.

**Wrong guess.** That the log had already let go of the linked file, so that only a read would meet the damage.

**Cause.** The test took the first `*.link` in a node's folder. `stamp.link` is one too, and whether it comes first depends on the file system's order. It has five bytes, so the test changed none, and the node was right to keep it.

**Fix.** The test looks under `replicas` only. Its damage, waits and checks are as before.
