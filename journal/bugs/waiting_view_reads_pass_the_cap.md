# Hundreds of waiting reads of a view take a node past the memory cap (open)

**Found by** a run of `scripts/memory-cap` at ten times its size.

**How it shows.** In `slow-readers`, 2,000 clients of three nodes with `--memory 256MiB` each ask for 100 MB, and wait before they read.
A node reached 293 MiB and was killed, and 305 MiB when that was repeated. One node of a release build shows it too:

| `--memory`, MiB | clients | they read | peak, MiB | threads |
|---|---|---|---|---|
| 256 | 660 | the stream | 198 | 48 |
| 256 | 200 | the view | 197 | 247 |
| 256 | 330 | the view | 239 | 378 |
| 256 | 660 | the view | **338** | 560 |
| 512 | 1,300 | the view | 444 | 560 |
| 1,024 | 2,700 | the view | 702 | 566 |

**Cause.** View state is read through a callback, so `read_state` in `query` gives each read a thread. A cheap query has no queue. It learns the width of its rows from the
first 64 KiB, and then waits for room for its batches *on that thread*, with its cursors open. That takes about 300 KiB, which no budget counts. Only the runtime's limit of 512 such threads bounds it.
A stream's scan knows the width beforehand, and waits without a thread. Keyed tables are read as views are, and were not tried.

**The attempt.** A read that had sent nothing and found no room gave up its thread, waited, and began again. On a debug build, 660 clients then peaked at 200 MiB instead of 340,
and `slow-readers` at ten times passed with 232 MiB. It was not kept:

- It did not make the cap hold. If half of the view's rows have 32 bytes and the others 20 kB, 660 clients still took 315 MiB, with only 88 threads. Without the change, 200 such clients take 290 MiB.
  From reading, that is a second cause: a read whose first rows are narrow reserves too little, so many run at once.
- A burst still starts as many threads as the scheduler happens to allow, and a read that has sent rows still waits on its own.
- It makes ordinary reads of a busy node fail inside and start over, with their deferred rows and sketches. A mistake there would repeat rows, and no independent test could follow.

**Not tried.** Charging the thread to the budget for waiting queries would refuse all but a few dozen waiting reads at 256 MiB, which are served today.
Fewer threads would put a dashboard's reads behind an export's.

**Not fixed.** A read should reserve for the rows that it meets, and wait without a thread. [The script](../../scripts/bugs/open/waiting_view_reads_pass_the_cap.py) is an expected failure.
