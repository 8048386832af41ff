# A restore's files passed the memory cap

**Found by.** The measurements of restores. The manual told small nodes to use `--jobs 1`.

**Cause.** The command sent files of 16 MiB or more to the nodes in turn, as many at once as it had jobs in all. A node has a file before it can refuse it.

**Fix.** The command asks each node how much it may be sent, and keeps within that. It is a sixteenth of the cap, or one file. The node
counts the files among its connections' buffers, which no client needs during a restore.

**Cost.** A node under 512 MiB loads a large node's files one at a time. Two commands at once each take that share.

**Test.** `a_restore_of_many_files_at_once_stays_within_the_cap`.
