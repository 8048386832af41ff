# Serving beside 0.3.0

## The problem

Format 5 is the first that must serve beside a real release. [The mechanism](rolling-upgrades.md) had only met a made-up one, which differed in its fields and in nothing that it did.
The fixes after 0.3.0 change what entries do and what views compute. A reading of the code, by a model, found five ways in which they would have done harm:

- Each node plans a new cohort for itself, and nothing compares the graphs. Two planners would have filled one view's partitions by different graphs.
- Finishing an upgrade judged every view again. That brings back fences that users have accepted, and fences whatever a stricter binder refuses.
- The manual said to raise `Cohort::LAYOUT`. But applying entries reads it, so replicas would have parted, and "below `LAYOUT`" means "has the faults of format 2".
- Only the meta group knew an entry's version. The catalog got two booleans, and regions and partitions nothing.
- The test of types let a marked field into values that are encoded without a version, and saw only 1 of the 2 ways to declare a request.

## Options

| question | option | outcome |
|---|---|---|
| Who plans a cohort? | One node, and the log carries its graph | The better design, but 0.3.0 plans for itself whatever it is sent. The old rules would be needed all the same. |
| | Refuse new views among two releases | Merges, `TRUNCATE` and resumed views plan too, and a trial can last days. |
| | Keep the rules of 0.3.0, chosen by `planned_in` | Chosen. Each fix to the planner costs a branch. |
| How does code learn an entry's version? | A parameter | It passes through some forty functions of the catalog, for the few that ask. |
| | A variable of the thread, set around `apply` | Chosen, as the codec does it. Elsewhere it is the version in force, so a gateway's draft predicts what its entry will do. |
| | The version that the log has finished with | Never steps back. But a node that has just gone back to 0.3.0 could be sent that entry and the next, and apply the next otherwise. |
| What becomes of stored graphs? | Plan all again, and fence those that differ | Most differences change no value, and an heir's marks look like one. |
| | A test for each known fault | Chosen. A view that matches is fenced and doubted, so the machinery of earlier upgrades fills it again where no history is lost. |

None of the others was built: each fails by argument.

## Traps

- `planned_in` is 0, not 4, for an entry of format 4. A checkpoint of that format drops the field, so any other value would part a replica that restarts from one that does not.
- An entry of format 4 can follow one of 5. A cohort is planned in 5 if its entry or one of its views has that format.
- A fill that began before the upgrade was finished can end after the recall, and lift its fence. Its views are therefore recalled again.
- We first planned every heir by its cohort's rules. Then a fix changed the groups of one join, and such a view of 0.3.0 could no longer be erased or gain a column. An heir whose groups fit only under the old rules now gets those.

## What holds it

`format-4.digests` has the graphs of 418 views, each alone and each set together. They were recorded before any fix to the planner. For three of the four sets, the graph of all together was
compared with the one in a backup that the released 0.3.0 took, and was the same byte for byte.
After the fixes to the planner, 1,001 queries of the SQL tests were tried as views on 0.3.0 and on this release in format 4. Both accepted the same 613, and `EXPLAIN` gave the same for each.

The rolling upgrade runs against the released commit. Among both releases it defines views of every shape, erases, widens, alters, truncates, grants, splits, and sends a view through Kafka and back.
The first version waited for `tidemark_unflushed_bytes` to reach 0 in the idle cluster, which it never does after a backup, as it counts the names that a backup watches.
It compares the meta group's replicas at one position, four times. A checkpoint covers what its own release has applied, and this build replays the few entries up to the latest.
Regions and partitions are compared only by their answers, since their replicas flush and merge at different times.

## Cost

A gated fix does nothing until the upgrade is finished. Reads then wait for one epoch. The rules of 0.3.0 stay for as long as its cohorts can be without a graph, and formats 1 to 3 are reviewed by them.
