# Planning a view with a long sum stalled every epoch

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** A view had `a+1+1...` with 390 terms. An unrelated view stalled for over 20 s.

**Cause.** Compiling an operator asked DataFusion for its operand's type. For a call, that names every part of it, and
each part's parts again, so the whole took cubic time.

**Fix.** Our own calls say what they return. The worst stall in the same case was then 0.2 s.

The test of whether an expression handles text had the same mistake, in the square: a view with an `IN` of 3,000 pairs
took about 10 s to create. It no longer asks for an operator's type. With 9,900 pairs two more squares showed: a search
for subqueries began anew at each link of the chain, and DataFusion typed each link for every batch, so that one `INSERT`
held epochs up for 17 s. The search is made once, and long chains are balanced when they are compiled, not in the stored graph.

**Wrong turns.** Reading had blamed the planner's judgement of which expressions can fail, and proposed a lower limit on
depth. A debugger's stacks showed the real place.

**Cost.** None.

**Test.** `the_deepest_sum_and_the_longest_join_are_planned`. It judges no time, so only the case that first showed the
bug shows the stall.
