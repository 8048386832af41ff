# What the manual holds

**The problem.** The manual of 0.2.0 had 71,000 words, and its README was mostly known issues. The aim was 25,000 words for users and 10,000 on internals, with this release's features in them.

| step | words after it | what it showed |
|---|---|---|
| Known issues got a page, earlier figures went to the journal, and pages were rewritten shorter | 52,900 | Two guarantees fell out of the promises: that `recover` keeps every other write, and that a slow node is relieved. A second reader's diff found them. |
| How a crate works inside went to that crate's README, and the last earlier figures to the journal | 43,000 | About 7,000 words were moved, not cut. But a user's page no longer opens with mechanism. |

**The aim is missed.** What is left is mostly limits and refusals that a user can meet. We tried saying those in fewer words, and got sentences that only their author could read.
The way to a shorter manual is a product with fewer cases.

We had thought a glossary of over 60 words served users too. They need about fifteen, so [those have a page](../docs/concepts.md), and the rest are [with the code](../crates/README.md).

Moving pages breaks links in silence, so the test that runs each page's examples also follows its links.
