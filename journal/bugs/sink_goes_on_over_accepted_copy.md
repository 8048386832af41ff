# A sink goes on over an accepted copy

**Found by** an independent test of Kafka, run by a model.

The table had 3 and 4, and its topic added up to 1, 2 and 4.

**Cause.** The sink went on after the topic's last epoch, which was of the other history.

**Fix.** The copy begins [a history of its own](../going-back.md), with its sinks suspended. One that is resumed sends a reset.

**Test.** [Its script](../../scripts/bugs/mended/sink_goes_on_over_accepted_copy.py) showed the bug before the fix, and was made stricter afterwards.

**Cost.** Sinks must be resumed after a move.
