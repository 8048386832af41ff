# A reader counts late changes while its source is behind (open)

**Found by.** A reading of the docs' known limits, and then an independent test, both by a model.

**How it shows.** A view with a retention has a backlog. One of its rows expires, and a late change to it arrives. Its reader ends with 101,
where an unbroken one has 1.

**Cause.** A backlog is a net difference, without times. So that readers miss nothing that came in time, the view's clock stands still until it
has caught up, and late changes pass too.

**Designs that were weighed.** None was built.

- Drop late rows as they are queued. That works only for an input that has the view's time column. A changed price that joins an expired reading
  has none, so it would mend the known case and leave the bug.
- Queue by epoch, and replay in order with the clock following. It is exact only if all partitions and gates take the same old epoch at once,
  so a view would take one epoch for each that it missed, and under load never catch up.
- Carry a time with each change, through joins and aggregates. It is exact, and changes every operator and every queue's stored form.
- Let no such view fall behind. One costly change would then hold up all views, and pass the memory limit.
