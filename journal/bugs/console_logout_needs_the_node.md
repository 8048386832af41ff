# Log out did nothing while the node was frozen

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** The results stayed, and the tab was still logged in once the node woke.

**Cause.** The button only reloaded the page, which needs the node.

**Fix.** It forgets the password, ends all requests and shows the form, without asking the node.

**Cost.** None.

**Test.** "logging out needs no answer from the node", in `crates/gateway/console/test/console.test.js`.
