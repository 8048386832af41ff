# A reader counts late changes while its source is behind (open)

**Found by.** A reading of the docs' known limits, and then an independent test, both by a model.

**How it shows.** A view with a retention has a backlog. One of its rows expires, and a late change to it arrives. Its reader ends with 101,
where an unbroken one has 1.

**Cause.** A backlog is a net difference, without times. So that readers miss nothing that came in time, the view's clock stands still until it
has caught up, and late changes pass too.

**An attempt that failed.** A prototype dropped late rows as they reached the join's gate, by the time of their own epoch. The case above then
gave 1. But with a late *price* for the expired reading in place of a late reading, the reader still ended with 101, where an unbroken one
has 1. A price has no time column, and one change of it is late for some readings and in time for others. The prototype was not kept.

No filter can mend that. A price that changed just before a reading expired and one that changed just after leave the same queue, and call for
different answers. So an exact fix must store when each waiting change came, and keep the changes of different times apart.

**Other designs.** None was built.

- Queue by epoch, and replay in order with the clock following. It is exact only if all partitions and gates take the same old epoch at once,
  so a view would take one epoch for each that it missed, and under load never catch up.
- Carry a time with each change, through joins and aggregates. It is exact, and changes every operator and every queue's stored form.
- Let no such view fall behind. One costly change would then hold up all views, and pass the memory limit.
