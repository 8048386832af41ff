# Four layers in `dataflow`

## The problem

The crate had fifty modules side by side, and 34 files in one circle of imports. An aggregate reached into the plan, the backlog and the corrections, and an
overlay of state carried all three. `Plan` had 28 fields, and one function ran 21 kinds of task. A change to one feature had to be checked against all the others.

## The choice

`row`, `operators`, `plan` and `runtime` each import only those before them. `tests/runtime/layers.rs` checks that, and follows names through the crate's root.

| what pointed back | now |
|---|---|
| Rollups read deferred rows through `Plan` | The trait `DeferredRows`, which a `Step` has |
| Merges and tops called into corrections | The trait `Mender` |
| Rollups opened gates and their headers | The trait `WaitingFacts`, and `Untaken`, which names only arrangements |
| `Overlay` held corrections, debts and what an owner remembers | `Workspace`, in `runtime` |
| Twelve tables in `Plan` | `Retentions`, `Imports` and `Deferrals`, each beside its feature |

An owner runs every task through the trait `Execute` (`runtime/tasks`). `runtime/turn.rs` puts the meter, the gate and the isolation of bugs around it.

**`Work` is still an enum.** We meant to replace it. But about sixty places in planning look into a task: which aggregates can be deferred, what a merge's followers
see, which columns to forward. Behind a trait each would be a downcast, or a method that one kind has. So the enum is the plan's description, and one `match` gives its executor.

## What is left

- Readers run their five stateless kinds in `runtime/lane.rs`, by a `match` of their own.
- A combine and a probe mind their own gates, since a backlog holds up only a part of each.
- The files within `runtime` still import each other.
