# Correcting a stream while a view of it is filled

## The problem

A fill of 90 days takes hours, and every `UPDATE` and `DELETE` of the stream [waited for it](bugs/correction_waits_for_a_fill.md). A merge gave way instead,
so one correction an hour kept a large merge from ever ending.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Give the cohort every deletion | Sums commute, but a minimum or a top cannot lose a row that it has not been given. |
| Start the fill again | One correction a minute would keep a large view from being created. |
| Let the accepting epoch's reader compare each row's position with the fill's | A moved row lies at the position of its arrival, which its identity does not tell. And between a rescan and its mend, a slice could bring the doomed row itself, which the watch would take for a new winner. |
| **Pause the fills** | The writer then faces a cohort that lacks a fixed set of rows, which [hidden rows](view-history.md) had already made it handle. |

The meta group keeps the pause, and each attempt names it. The writer asks the regions which of its rows lie below the fill, lists them in its note,
and limits its rescans to the rest. A note is accepted only by an attempt of its own pause, so no answer rests on the lease of 10 s.
Keeping the pause in the catalog would have had every node plan twice for each correction.

A pause lasts only for the writers that had asked before it began. The fills then run for as long as it lasted, up to a second. So neither side starves.

## With other features

| event | effect |
|---|---|
| The writer dies | Its lease runs out, and the fills go on. |
| The coordinator dies | The pause is replicated state. |
| Expiry, backup, restore | As before: a fill holds its streams, and a backup has no filling cohort. |
| `TRUNCATE` of the stream | Corrections still wait, and would conflict anyway. |
| `recover` | Attempts' numbers are never used again, and all intents are abandoned. |
| An [heir](erasing.md) | Corrections still wait. It takes the old view's extremes in slices, which a mend could overtake. |

## What it costs

A correction takes two or three more epochs during a fill. All fills stand still meanwhile, those of other streams too, for as long as its rescan takes.
