# What the manual holds

**The problem.** The manual of 0.2.0 had 71,000 words, and its README was mostly known issues. The aim was 25,000 words for users and 10,000 on internals, with this release's features in them.

| step | words after it | what it showed |
|---|---|---|
| Known issues got a page, earlier figures went to the journal, and pages were rewritten shorter | 52,900 | Two guarantees fell out of the promises: that `recover` keeps every other write, and that a slow node is relieved. A second reader's diff found them. |
| How a crate works inside went to that crate's README, and the last earlier figures to the journal | 43,000 | About 7,000 words were moved, not cut. But a user's page no longer opens with mechanism. |
| Pages were regrouped by what a reader is doing, and rewritten | 32,200 | Nothing went to a crate's README. A comparison with the old pages found about thirty limits and promises that had fallen out, and they were put back. |

## The count

It covers the README, `ARCHITECTURE.md` and `docs/`, with their examples, and not the changelog. `wc -w` takes each `|` of a table for a word, so we also count only what has a letter or a digit:

```sh
cat README.md ARCHITECTURE.md docs/*.md | tr -s '[:space:]' '\n' | grep -c '[A-Za-z0-9]'
```

| before and after the last step | pages | words | by `wc -w` | aim |
|---|---|---|---|---|
| For users | 43, 35 | 36,200, **24,600** | 39,700, **27,200** | 25,000 |
| Internals: architecture, format, testing, and the four pages of figures | 7, 7 | 7,600, 7,600 | 8,500, 8,500 | 10,000 |

A second reader then found a dozen sentences that had come to promise too much, and more dropped limits. Mending them put 400 words back.
So the users' pages are at the aim in words, and about 10% over by `wc -w`. The earlier steps did not record their method.

## What made it shorter

Saying limits in fewer words had failed: we got sentences that only their author could read. We then guessed that only a product with fewer cases could have a shorter manual. That was wrong by a third.

- **One subject, one page.** Retention was on four pages, each of which explained enough of the others to stand alone. A stream's hold and a view's stopped clock are one idea to a user.
- **What the product says itself.** We ran some 35 rare refusals. Nearly all errors name the construct, and many say what to write. `--help` describes `load`'s flags, and `/metrics` each metric.
- **What PostgreSQL's manual says**, such as the scale of a quotient and the grammar of `GRANT`.
- **Thresholds that change nothing a user does**, such as the size of a backfill's step, or when cohorts merge. The code has them.

To find what a cut has dropped, list each number and each `code` span of the old pages that the new ones lack. That finds limits. Promises have neither, and must be read for.

We had thought a glossary of over 60 words served users too. They need about fifteen, so [those have a page](../docs/concepts.md), and the rest are [with the code](../crates/README.md).

Moving pages breaks links in silence, so the test that runs each page's examples also follows its links.
