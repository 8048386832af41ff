# `load` takes a few shared rows for new ones

**Found by** an independent test of `load`, run by a model.

**How it shows.** A file under a new name has three rows of an earlier load among 997 new ones. They are saved again.

**Why it is [not promised](../known-files.md#what-no-program-can-tell).** A stream's rows have no identity, and two files can share a row because it happened twice. The bytes are the same in
both cases, so a rule can only weigh them. [Stricter rules](load_takes_new_short_file_for_edited.md) refused new files. Under the same name, the file is refused.

**Tried.** Reading every load's large sample, and refusing for any two shared rows where neither file repeats a row. That refuses the script's file. It also refuses the second
day's readings of 5,000 meters of which ten stand still (`files_whose_rows_are_alike_by_chance_are_new`), and so every later day's. The two share 0.3% and 0.2% of their rows, scattered alike,
so no threshold tells them apart with any reason. It was taken out again.
