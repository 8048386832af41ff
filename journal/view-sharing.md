# Planning views together

## The problem

Halvard's 150 views nearly all read one stream. Run apart at 3 million rows a second, that is up to
450 million row visits a second, against a budget of under one CPU-microsecond a row for everything.
Over 50 of them also join the stream to tables that change, so a textbook incremental join would keep
every reading for ever, in case its substation is edited. ClickHouse users answer with cascades built
by hand. Ours has to come from the SQL alone, and be the same on every node, because the plan decides
the layout of replicated state.

## What was chosen

Each view is normalized by itself and cached. The cohort's views are then added, in order, to one graph
in which equal vertices exist once. An aggregate is equal to another if its input and keys are. Its
calls are not part of its identity: it grows by them, each with its view's WHERE as a filter, and a
view's groups are those in which its own count is not zero. Growth is only at the end, so no column
ever moves, and nothing has to be renumbered.

For Halvard that gives 208 vertices, of which 26 aggregate the stream. The aggregates over joins are
mostly 17 rollups over two lower aggregates, by (substation, minute) and (substation, phase, minute).
`crates/views/tests/views/halvard.plan` has the whole graph.

## Measurements

`profile 1000000 4` (12 partitions, 6 readers, one thread, state in a plain map), fourth epoch. Bytes
are exact and repeat. Times are wall time on a 32-core machine with a load average of 50 to 70, where
the same plan took 2 s in one run and 3 s in the next, so only the first difference is beyond noise.

| plan | time | exchanged | written to state |
|---|---|---|---|
| Each view in a cohort of its own | 6 s | 162 MiB | 99.8 MiB |
| Shared, each join's lower aggregate at its view's own bucket | 2 s | 64.5 MiB | 70.0 MiB |
| Shared, lower aggregates at the cohort's finest bucket | 2 s | 68.0 MiB | 64.5 MiB |
| The same, with `count(DISTINCT a * 4 + b)` derived from the groups by (a, b) (chosen) | 2 s | 64.5 MiB | 63.4 MiB |

The second row includes the last row's derivation. Creating the 150 views one by one, which plans the
cohort 150 times, took 0.9 to 2 s in all.

Sharing cuts the exchange to 40% but the state written only to 64%. What remains is the views' own
output: most of the 48,000 substations and 190,000 feeders change each second, whatever the plan. At
three times the rate, the state written grew only to about 78 MiB. So the next gain is in how state is
encoded and replicated, not in the planner.

## Wrong guesses

- **One lower aggregate at the finest bucket would cut state several times.** It saves 9%. There are a
  quarter as many groups, but each carries every view's calls. It also makes the history below the
  join as fine as a minute for all of them, and a changed dimension row has to move all of it. That
  cost over days of history is not measured.
- **A function's name says what it does.** `date_trunc('hour', ts, 'Asia/Kathmandu')` was bound to a
  function named `date_trunc` with the zone inside, so hours in Kathmandu were derived as hours in UTC.
  Zoned functions now have other names, and two of the test's shapes hold the case.
- **Any aggregate can run as a window over its whole group.** DataFusion's window path drops the
  aggregate's own ORDER BY, so a descending percentile gave the ascending answer. Such calls now use the
  aggregate's accumulator directly, which also passes on one row instead of the group.
- **Equal keys are interchangeable.** `1 month` equals `30 days` until it is added to a date, so an
  interval is never made a key of a lower aggregate. This was found by reading, not by a test.
- **DataFusion is a safe judge.** On generated views it failed or differed in 6 of 30 seeds, mostly
  over constant columns above an outer join or an aggregate without keys. A real PostgreSQL 15 agreed
  with ours on 200 seeds of 40 views each, with correlated subqueries and constants. So the generator
  spares DataFusion those, and the tests can use PostgreSQL when one is given.

## Options not built

- **DataFusion's optimizer, then matching its output.** It pushes each view's filter and projection
  down to the scan, which is exactly what makes two views' plans differ. Its rule for IN inside an
  expression uses a mark join, and it leaves in place the subqueries that it cannot pull up. We keep
  filters pending instead, and decorrelate by computing a subquery once for each distinct outer value.
- **Choosing by observed cardinalities.** The layout of state would then depend on when a cohort was
  planned, and would have to be stored in the catalog. Rules on the SQL suffice for now. Their price is
  a join order that knows only keys, and that streams are large.
- **Sharing across cohorts.** A late view reuses earlier views that it names, but not their hidden
  aggregates. It needs a way to add a call to an aggregate that already has history.

## From other engines

- **Materialize** (its pages on temporal filters and `mz_now()`): the clock must stand alone on one side
  of a comparison, such conditions can be joined only by AND, and the retractions to come are held until
  they are due.
- **RisingWave** (its page on temporal filters): the side with `NOW()` must never decrease, and rows that
  leave the range are deleted from storage.
- We store rows by time, and each epoch test again those between a bound's old and new value. That needs
  neither restriction: `last_ts IS NULL OR last_ts < now() - interval '30 seconds'` and
  `extract(second FROM now())` both work. A rising bound is only an optimization, which lets passed rows
  be forgotten, as in RisingWave.
- **DBSP**, as reported, not read: weighted rows give each operator one rule. The join is its rule for
  a product, in two turns; each outer row also carries its number of matches, so that outer, semi and anti
  joins with any condition read only the pairs that change.
- **RisingWave**, as reported, not read: one bad view stalls all. So a join that explodes suspends
  itself with an error that reaches only its own views.
