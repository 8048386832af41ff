# A copy that is led by a node which joined it later never forks

**Found by** an independent try of [the fix for subscribers of a copy](subscriber_resumes_over_copy_in_upgrade.md), run by a model.

**How it showed.** Copies were accepted during an upgrade, and their disks then replaced one by one. When the upgrade was finished, epochs did not leap. That had been silent, and the other fix made it a lasting `72000` for every `AFTER EPOCH`.

**Cause.** Only the meta leader forks, and a node began to wait for that only if it started as a copy. A new node learns later that it has joined one.

**Fix.** Such a node begins to wait once it has asked. It costs nothing.

**Not explained.** Without the fix, a restart of all nodes after the upgrade ended the refusal without a leap. The fork now comes as the upgrade ends, so that state lasts only a moment.

**Test.** `scripts/bugs/mended/copy_led_by_a_new_node_never_forks.py`, which gives BUG without the fix.
