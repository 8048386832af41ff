# A node that kept restarting kept its whole log

**Found by** a review of the code, and shown by an independent test of the leads that earlier tests had left, run by a model.

**How it showed.** While node 3 was down, node 1 was restarted after every 50 MB. It kept all of its log, and node 2 about 155 MiB.

**Cause.** There were two. The 128 MiB that are kept for a dead follower were counted from the node's start. And a start took all entries that it found
to lie in the oldest file, which so stayed alive until the last of them had gone.

**Fix.** A replica's record has a milestone for each 16 MiB of its log. The log saves which files hold whose entries: all once in each file, and a
group's last with each append. The first version guessed the newest file's share at each start. Those guesses never died for the meta group, so the script still showed 541 MiB.

**Cost.** A few bytes in each record, about 30 with each append, and a list in each file of 32 MiB.

**Test.** `the_log_that_a_start_finds_counts_toward_what_is_kept` and `dead_files_go_though_every_start_finds_live_entries` in `replication`.
