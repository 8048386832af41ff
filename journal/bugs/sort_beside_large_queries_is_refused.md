# A sort beside large queries is refused

**Found by** the history check, run by a model on a busy machine, once on three nodes and once on five.

**How it shows.** Under a `--memory` of `1GiB`, one sort in each run got `53200`. It needed 2 MB more while other statements held the queries' memory. No answer was wrong.

**Open.** The cause was not traced, and no fix was tried. `scripts/lab-history` fails when it happens.
