# Opening format 6

## The problem

Several redesigns change entries, messages and view state at once, and each must serve beside 0.4.0. So the version was raised before any of them.

## What went with 0.3.0

A node now writes format 5 or 6, so every branch for a cluster in format 4 was dead. We deleted those, the meta leader's detour for definitions (`AlterIf`), and the gateway's own rules for rights.
What reads old data stays: `replays_before`, `since_N`, `before_5`, and the file `unforked`.

Fifteen scripts tested faults in the middle of an upgrade from 0.3.0. They could have been deleted with the code that they were written for. But what they demand must hold in every upgrade, so they now start from 0.4.0.

A cluster of 0.3.0 or earlier opens at once in format 5, and moves to 6 a minute later.

## Planning on one node

Each node plans a new cohort for itself, so each change of the planner needs a branch for the release before (`Rules`). This is not built yet. Two designs were worked through:

| design | result |
|---|---|
| The coordinator sees a cohort without a graph, logs the graph, and begins the attempt again. | It fails for transactions. Each `Begin` rolls a trial back and makes its cohorts anew, so the logged graph would name a cohort that is gone. It would also count as a failed attempt. |
| The coordinator plans, and the attempt's `Job` carries the graphs or their errors. | It works for trials, since the graph lives and dies with its attempt. |

The second has three traps. A cohort that starts empty is read at its first epoch, whose catalog has no graph yet, so that epoch's record must carry the graphs too.
The next attempt's `previous` plan needs the same. And the caches in `node/src/plans.rs` and `views/src/lib.rs` go by the catalog's version alone, which two attempts under different releases can share.

Within format 6 all nodes have one planner, so nothing is at risk until a later release changes it. It must be built before format 6 is fixed.
