# Reviewing stored views at each upgrade

[Fences](fences.md) have since replaced the notices, and the lists of changed casts.

## The problem

Format 3 changes what some SQL means, and mends faults that had left some views' state wrong. A stored graph goes on
computing what it did, so without a review those views would stay wrong in silence. Format 2 reviewed each view once, by
planning it under the rules of 0.1.0, which are kept in the binder behind a switch.

## Finding what has changed

| option | why |
|---|---|
| A second switch, for format 2's rules | Every fix to the binder would keep its old form for good. Format 2 stores its graphs, so they are not needed. |
| A list of changed kernels and shapes | Someone must keep it right. Such a list is kept only for the casts that changed in place. |
| Plan the cohort again, and compare whole graphs | One changed view would mark all that share its cohort. |
| Plan it again, and compare what each view rests on | Taken. Vertices are compared from the view down, without their numbers and without the calls that only others read. |

A view can still be marked for a neighbour's sake, if the neighbour's change moves a column of a vertex that they share.
That costs a fill, or a needless notice, and never a wrong answer.

## State that may be spoiled

Nothing stored says whether a race was lost. So the review goes by shape: a view with a retention, a reader of one, and
a minimum, maximum or top straight over a stream are *doubted* if an earlier release made their cohort. They are filled
again where that loses nothing.

Filling every view again would need no list, but holds up corrections on every table, for views that no known fault
touches. Listing doubted views that have history as outdated was rejected too: most of a cluster's views would carry a
notice that only giving up their history could clear. The changelog says how to check one.

`Cohort::LAYOUT` rose to 3 though the stored bytes are the same. It tells a cohort that this release planned from one
that it inherited, so a view that a restore or a `TRUNCATE` has just filled is not filled once more.

## The archive

`format-2.tar.zst` was written by the release itself, which was made to lose rows of a view with a retention. Its test
demands that the spoiled and changed views differ from what was recorded and equal their queries, that all else is as
recorded, and that no view stays outdated.
