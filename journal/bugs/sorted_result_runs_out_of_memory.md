# A sorted result got `53200` now and then

**Found by.** `a_merge_waits_for_a_paused_client_and_gateway`, which failed in five of 56 runs on a busy machine.

**Cause.** The gateway merges its tasks' sorted rows, and needs a batch or two of each. Other operators on that node had taken all but
under 1 MB of the memory for queries. They are probably its own task's sort, but that was not traced.

**Failed attempt.** [Having a large sort leave a sixth](window_over_sort_runs_out_of_memory.md) did not change the rate.

**Fix.** That merge may also use the fifth that is kept for cheap queries (`query/src/memory.rs`). Their small operators still get
memory whatever others hold.

**Test.** The same test, unchanged, and `the_last_merge_gets_memory_when_its_tasks_have_all_the_rest`.
