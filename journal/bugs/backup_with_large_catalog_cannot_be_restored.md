# A checked backup could not be restored

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With ten views that each filter by a list of 5,000 meters, `backup` and `restore --check` passed, and
`restore` always failed: "a proposal is one or more entries of at most 8388608 bytes each".

**Cause.** Each command of the meta group was one entry of its log. A restore begins with one that carries the whole
catalog, with the graphs twice.

**Fix.** `Command::entries` cuts a command of over 2 MiB into pieces, which one proposal appends side by side. The state
keeps the pieces so far, since a checkpoint may fall between two, and any other entry discards them. Both senders of
commands use it. A higher limit or compression would only have moved the failure.

**Cost.** A new command and a new field of the meta state, in format 3. A catalog is still sent between nodes in one
message of at most 64 MiB.

**Test.** `many_large_graphs_commit_in_one_epoch_and_are_restored` (keeping), and
`a_command_in_pieces_takes_effect_whole_or_not_at_all` (meta).
