# The console showed a healthy cluster with two of three nodes dead

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** "3 of 3 are up" and a freshness of 367 ms stayed for four minutes, under a banner that blamed the
living node.

**Cause.** All figures came from SQL, which gets no answer without a majority of the meta group, and a figure was drawn
only when its answer came.

**Fix.** The nodes' states come from `/status`, which a node answers from what it sees itself. The banner quotes its
problems. Figures fade once an answer is 4 s overdue, and freshness goes on ageing.

**Cost.** The test of 600 nodes now makes up an answer of `/status`, where it made up `system.nodes`.

**Test.** "a dead node shows as down, and a console without its node says so", in
`crates/gateway/console/test/console.test.js`.
