# A clone's sink writes to its original's topic

**Found by** an independent test of Kafka, run by a model.

The topic kept a trial's row, and lacked one of the original's.

**Cause.** The clone ran the same sink, and the original then went on from the clone's last epoch.

**Fix.** The clone begins [a history of its own](../going-back.md). Its sinks do nothing until then, and are suspended afterwards. A sink whose topic ends in a later epoch than its cluster's sends a reset.

**Test.** [Its script](../../scripts/bugs/mended/clones_sink_writes_to_real_topic.py) showed the bug before the fix. It then waited for the original to reach the clone's epoch, which it no longer does. It now demands the suspension, resumes the sink, and demands the reset.

**Cost.** Sinks must be resumed after a move.
