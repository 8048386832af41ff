# The row that held at a time

**The problem.** A bill prices each reading by the tariff that held when it was taken. PostgreSQL's users write that with `LATERAL (... ORDER BY valid_from DESC LIMIT 1)`, and those of ClickHouse and DuckDB with `ASOF JOIN`. The one spelling that views could keep was `ts BETWEEN valid_from AND valid_to`. That is a hash join with a filter, so it tests every pair of one key. With five price zones and 8,640 prices in each, a query over ten million readings did not end in two minutes.

## Options

| | for | against |
|---|---|---|
| Number the pairs and keep the first, as other lateral limits do | Exists | Makes every pair, and a view stores them |
| An operator of its own, in queries and in views | The usual design | Two new operators, one with its own state, fills, expiry and slices. `BETWEEN` gains nothing. |
| **A window gives each right row its end, and a join finds a point's period by a search** | No new kind of state. `BETWEEN` gains too. | A sort of the right side, and a new price changes two rows |

The last is built. Kills, fills, expiry, TRUNCATE, backups and `recover` meet only a window and a join, which they know.

Queries and views share `PeriodIndex`: periods by key and start, each with the greatest end so far, so that periods may overlap. A view stores points in their order and periods in that of their ends. A new reading then reads only the periods that have not ended before it, and a changed price only the readings within it.

When the next price arrives, the one before it gets an end. Read plainly, that retracts and adds again every pair that it has made. If nothing else reads the end, the join shows NULL there, and the earlier pairs stay as they are.

## Measured

CPU-seconds for `sum(kwh * price)` over ten million readings, three runs each, on a busy machine. Tidemark had three nodes and a debug build, so this shows only that the search works. The answers were equal.

| | Tidemark | chDB 4.6 |
|---|---|---|
| 35,000 meters with 4 tariffs each | 6.2, 5.8, 6.1 | 0.55, 0.45, 0.42 |
| 5 zones with 8,640 prices each | 3.2, 3.1, 3.5 | 0.62, 0.57, 0.52 |

## Wrong guesses

- The first build gave right answers, and the search never ran. Each join's condition is wrapped in a call that checks for a cancel, which hid the pattern. Only the timing showed it.
- A better plan seemed harmless to old views. But an upgrade trusts a stored graph only if planning its query again gives the same, so every old view with `BETWEEN` in a join would have been fenced. Views of earlier releases keep their plan.
- Hiding the end seemed safe for every kind of join. Where periods are kept without a match, a period whose end moved counted only the points between its two ends, and so could pass for unmatched. The fourth seed of the test of many shapes caught it. Such joins now show the end.

## Not done

Bounds of other types than integers, dates and timestamps test all pairs. So does a query's join that must keep unmatched periods.
