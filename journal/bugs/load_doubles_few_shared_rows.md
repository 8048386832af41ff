# `load` takes a few shared rows for new ones

**Found by** an independent test of `load`, run by a model. [A script](../../scripts/bugs/open/load_doubles_few_shared_rows.py) shows it.

**How it shows.** A file under a new name has three rows of an earlier load among 997 new ones. They are saved again.

**Why it stays.** A stream's rows have no identity, and two files can share a row because it happened twice. The bytes are the same in
both cases, so a rule can only weigh them. [Stricter rules](load_takes_new_short_file_for_edited.md) refused new files. Under the same name, one shared row refuses the file.
