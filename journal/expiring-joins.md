# Freeing a join's rows

## The problem

A priced total kept 20 to 26 bytes for each reading for ever, and a join with time bounds held 1.8 GiB for a view of 21 rows. A view's retention stopped at the first join.

## Options

| option | verdict |
|---|---|
| Free rows by the time bounds alone, behind a watermark | A stream takes rows of any age, and a view must count them. There is no watermark. |
| Free a stream's rows as they expire | A later price would no longer reach them, which changes answers unasked. |
| The same, as a new option of the view | A held row can be deleted after it has expired, and would be taken back at another price than it was added at. Dropping late changes instead makes the option a retention under another name. |
| **Carry the view's retention through its joins** | Chosen. No answer changes, since no view shows those rows or takes their changes. |

So the choice is in the definition, and its promise is [the one that exists](view-clock.md): a view with a retention settles its old rows, and a reader keeps their totals.

The side with the time column gets the view's lifetime. The other gets a longer one if a key or condition bounds its time from below. That is worked out from
the stored graph, so nothing new is stored but a sweep's cursor. The lifetimes go on to the aggregates below the join, and to a rollup's dimension.

A stored row that has expired meets no change, whether or not it has been swept. Otherwise results would depend on the sweep's pace, and an expired row could
[fail the view for good](bugs/expired_row_in_join_fails_view.md).

## With other features

The join counts by its views' clocks, like any swept vertex. So a kill, a fill, a backlog, a suspension, `TRUNCATE`, a restore and `recover` meet nothing new.
A turn that pauses keeps its cutoff, because its view is behind. Views of earlier releases keep their joins whole: their backlogs may owe a reader expired rows.

## Not done

- A window below a join, such as the one that gives `ASOF JOIN` its periods, keeps all its rows. Those are the prices, not the readings.
- A `now()` filter on one side does not bound the other.
- An aggregate that is swept is not [deferred](deferral.md), and that now includes those below a join.
