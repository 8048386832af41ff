# A recalled view's reader kept wrong history

**Found by.** An independent test of upgrades, run by a model.

**How it showed.** A faulty view with a retention was filled again at the upgrade. Its reader went on serving a sum of the wrong rows that had expired.

**Cause.** Only the view with the faulty operator was fenced, and its renewal lifted that fence.

**Fix.** A recall fences and doubts all readers too. Those without history are filled again with it.

**Cost.** A reader with history must be accepted or replaced, though its history may be sound.

**Test.** `the_readers_of_a_recalled_view_are_recalled`. It fails without the fix.
