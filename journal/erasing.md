# Erasing, and gaining a column

Both replace a view by an *heir*, as a renewal after an upgrade does: a new cohort is filled from the live rows, and then gets the old
groups less what those same rows gave them. An erasure leaves out some keys. So it is atomic, survives a kill, and reaches readers, as any replacement.

Editing the groups in place would cost only the erased keys. But an aggregate is shared by views with other owners, and its rows may wait in
deferral and backlogs. And a group mixes expired and live rows, so that deleting a live one afterwards would make it negative.

Only the lowest aggregate has history. A rollup, a `HAVING` or a second aggregate above it follows from the partial results that it is given.

Calls share their counts. A new `max(kwh)` beside an inherited `sum(kwh)` would thus count values that it never saw, and show a maximum of nothing.
So it gets a filter that is always true, with its generation in it. That is in the stored graph only. **A later release's review must ignore
those marks**, or it will find such a view changed.

Inherited extremes have no remains: the old ones include the erased keys. The cohort has a gap instead, which refuses a correction and never gets one wrong.

Not done:

- Views that copy rows, rank them, use `now()`, or have their history from another view.
- A key that the view groups away above a join. Its totals stay in the lower aggregate. To reach them, the condition would have to name the stream's columns.
- A view over a join whose lower aggregate has another view's finer time bucket. The heir would have to adopt that bucket.
- The history check makes neither statement.
