# Six suspicions about `recover` and clocks

**Found by** reading the first repair of `recover`, by the model that wrote it. None had been seen in a run.

| suspicion | fix | test |
|---|---|---|
| A leader that was deposed and restarted trusts the overruled end of its log. | Commits name the term of each pinned region. A replica that may have led does not count what was pinned in a later or an unknown term, unless it knows it to be committed. The first try went by its stored commit alone, which in an idle region is behind for good, so a test went back to epoch 0. | `a_restarted_leaders_last_entries_count_only_if_no_later_term_was_pinned` (node) |
| A lagging replica is preferred to a fuller one that does not open. | It still is, but first takes the other's later entries, if their logs meet. | `a_survivor_that_lags_goes_on_with_the_log_of_one_that_does_not_open` (replication) |
| Settings are lost if the meta group's survivor lags. | The halt carries the newest that any node has heard. | `uneven_survivors_keep_no_part_of_a_write_and_a_resent_one_counts_once` (healing) |
| A transaction's `DROP` or view stays without its rows, unnamed. | The command names those too. | The same. |
| `now()` lags by the outage if several nodes survive, but not most. | Time goes on from the median of the survivors' clocks. A rule for catching up after a later restart [lost data, and is gone](two_clocks_of_five_expire_all_rows.md). | `time_goes_on_from_a_recovery_though_most_nodes_are_silent` (cluster) |
| An intent's deadline, and the views that `recover` names, go by one node's clock. | The first goes by the newest epoch's time, and the second by that median. | None of their own. |

A definition or revocation that only restarted nodes had heard of is still lost. Only the lost nodes had it stored, which is the loss that the operator accepts.

**Cost.** A commit has a term for each region with new entries. Up to 40 MiB of entries are passed on for a group.
