# The fan-in test took a wait for lost acknowledgements for starvation

**Found by** a run of CI on a busy machine. `fan_in_stays_in_memory_and_resends_nothing` then failed in 16 of 460 more runs.

**How it showed.** "A sender is starved": up to 231 blocks were taken between two of one sender's, where the limit is 120.

**Cause.** The test loses half of the acknowledgements, and an output holds six of its blocks. A sender that loses six in a row has nothing to offer until its timer asks again, over 100 ms later.
Each long wait that was logged came before a sender's seventh or eighth block. The test counted what the others sent meanwhile, so it judged the machine's speed against a timer.
The first guess, that the busy machine had not run the sender, was wrong.

**Fix.** The test is changed, and not the exchange: that wait is how it avoids a flood of resends. A wait now begins at the sender's last turn or when it offers the block, whichever is later.
The load, the loss and the limit are the same, and every block is judged. In 200 runs the longest wait was under 60 blocks.

**A second try.** An independent check, run by a model, agreed that the old test was wrong, and found two faults in the new one. It missed an exchange that withholds all acknowledgements while others want a turn,
which the old one caught. And sending the times with every report took the full-size run past its limit on memory. So a run without loss is added, judged by the old measure, and the times are fetched once.
That catches the checker's mutation again. In a debug build the full-size run then peaked at 55 to 62 MiB. Its limit of 64 MiB is tight: the program from before these changes reached 66 MiB in one of five runs.
