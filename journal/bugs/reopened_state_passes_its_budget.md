# View state opened beyond its budget

**Found by** a model that was fixing other bugs, when a unit test failed in about a third of its runs. It did so at 8ad98c4 too.

**Cause.** An opening store read indexes whole while there was room, and the pages of the later ones then passed the budget by up to 5%,
until its first upkeep. That depended on when checkpoints had fallen due, which is random.

**Fix.** It pages the first ones too, if it has to.

**Test.** `state_whose_indexes_alone_would_pass_its_budgets_stays_within_them`. It also failed in one run of twelve because it
expected unsynced bytes just after a checkpoint. It now writes on until there are some.
