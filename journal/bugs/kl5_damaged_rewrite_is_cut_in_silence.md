# Damage to the log's rewrites was cut off, and a tear in them passed for damage

**Found by** a review of the code. The first half was shown by an independent test of disks, run by a model.

**How it showed.** One changed byte in a `.rewrite` file cut it back to its header, with entries whose originals were gone.

For a while the script said that this was mended, and it was not. The file was still cut. But since [damaged replicas are kept](../damage.md), a replica that
missed its entries logs "the log is damaged: Entry Compacted", and the script looked for the first four words. On one node those entries were lost.

**Cause.** The engine writes these files, so they have no markers. Every bad end was taken for a tear. And only the end was looked at, so a
batch that a power cut tore in the middle stayed, and took the place of its sound original.

**Fix.** Before the engine deletes any file, `log/rewritten` is told how far the rewrites are synced. A bad batch before that is damage, and everything from the first bad one
after it is cut. The file is written in place, so a purge needs no room for it. "A whole batch follows" would have been no proof, as unsynced pages land in any order.

**Cost.** One small sync for each purge.

**Test.** `damage_to_rewrites_whose_originals_are_gone_is_never_cut_off`, `a_power_cut_that_tears_rewrites_in_the_middle_is_no_damage` and
`a_power_cut_in_a_rewrite_of_rewrites_is_no_damage` in `replication`.
