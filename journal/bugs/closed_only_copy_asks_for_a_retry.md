# Reads of a damaged only copy were told to try again

**Found by.** An independent test of the core, run by a model.

**How it showed.** One node started with a damaged checkpoint. Each read of that group waited four seconds, and got `40001`
"node 1 is behind". The manual names `XX001`.

**Cause.** A group's only replica is closed if it cannot be opened. A read took that for a replica that lags.

**Fix.** A read or `FLUSH` that needs such a replica gets `XX001`, with the reason that it was closed.

**Cost.** A replica that is closed for another reason, such as a file's permissions, gives `XX001` too, with that reason.
Writes to the group, and waits for an epoch that a closed partition stops, still time out.

**Test.** `reads_of_an_only_copy_that_is_too_damaged_to_open_say_so`.
