# Suspicions about fills that were ruled out

**Two blocks' views of one stream share a fill, and both get the earlier start.** Views with different starts are filled apart, unless one reads another view of the fill
that has no state. A block can name neither a view that is being created nor a suspended one, and a `TRUNCATE` no longer ties them. A restore keeps starts only where it
keeps all state. `two_blocks_views_of_one_stream_are_filled_apart_though_a_truncation_needs_both` has the case that once showed it.

**A backup has a named block's name and rows, but not its view.** It has had the view since [a committed view is never given up](known_kw2_block_commits_in_part.md).
The view and the write are in one epoch, so a backup has both or neither.
