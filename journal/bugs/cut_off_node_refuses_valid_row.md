# Cut off node refuses valid row

**Found by.** An independent test of suspicions from a reading of the code, run by a model.

**How it showed.** A node that had missed a widening, and had a lossy link, refused 2^40 with `22003`.

**Cause.** [The earlier fix](cut_off_node_refuses_by_an_old_definition.md) let the rows' error stand if the catalog took over 2 s.

**Fix.** An error that calls rows bad is reported only once the current catalog has confirmed their table. Otherwise the client gets the reason why it could not.

**Cost.** While the meta group is away, a bad row is refused later, and with a code that has it sent again.

**Test.** The script, in `scripts/bugs/mended`. A test that only froze the other nodes passed without the fix, as the node then knows within 2 s that it is cut off.
