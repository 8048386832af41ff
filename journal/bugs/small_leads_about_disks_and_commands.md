# Five small bugs of disks and commands

**Found by** independent tests and reviews, run by a model, which listed them as leads.

| how it showed | cause | fix | test |
|---|---|---|---|
| A query that spilled on a full disk got `XX000`. | Arrow's I/O errors had no code, and DataFusion wraps the cause once more. | They get the cause's code, here `53100`. | `a_query_that_spills_on_full_disks_says_so` in `limits` |
| A refused `DRAIN NODE` left the node draining. | The mark was set before the handover. | It is set once that has succeeded. | `a_drain_that_is_refused_leaves_the_node_as_it_was` in `commands` |
| After `up --partitions 49`, the folder could never be founded. | The layout was saved before the founder refused the number. | The flag is checked first. | `up_keeps_nothing_of_a_cluster_that_it_cannot_found` in `commands` |
| Damage to the meta group's checkpoint could stay until a restart. | It has no scrub, and was replaced only every 256 entries. | It is written again from memory at least every five minutes. | `an_idle_meta_replica_replaces_a_damaged_checkpoint` in `cluster` |
| A restart made a damaged replica count as sound, until a read or the scrub met the damage again. | The mark was only in memory. | It is an empty file in the replica's folder too. | `damage_that_was_found_outlasts_a_restart_until_it_is_mended` in `node` |
