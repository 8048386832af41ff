# Short definitions of views passed the memory cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** Each of twelve views used a `WITH` of 70 kB of text 90 times, and took about 100 MB on every node.

**Cause.** A view was admitted by the length of its SQL, and `WITH` is written out for each use.

**Fix.** A new view's constant texts take at most 2 MiB more than four times its SQL. Definitions are also charged by
the size of their stored graphs, if that is more.

**Wrong turns.** A charge of sixteen times the graph would fit long texts, but would refuse twenty views with an `IN` of
5,000 numbers at 1 GiB.

**Cost.** Such a view gets `54001`. The charge for a graph, four times its size, is less than one made of long texts
takes.

**Test.** `a_long_text_that_a_view_or_a_result_would_repeat_is_refused`.
