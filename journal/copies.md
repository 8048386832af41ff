# Operators that keep no copy

## The problem

With epochs of 200 ms, every one of 48,000 substations changes in nearly every epoch. The aggregates and tops over the
stream must then be written, or deferred. But each operator after them also kept its own copy of those
rows, and rewrote it. And one late row changed a share, and many a rank, for each of 240 districts. These later operators
wrote 672,000 of an epoch's entries, and the vertices that they follow 315,000.

The floor for a top-100 is its own rows, for a slide the rows that enter or leave it, and for a join on a key
nothing. A view with a row for each substation needs one entry for each, if it is stored at all. That makes about
102,000 entries: two such views, and 7,000 for the late rows' groups and the tops.

## What each change gains

The `profile` example of `views`, with `rate=600000 writes=1 readers=3`, which is one epoch of 200 ms. Entries and bytes
are exact, and are those of epoch 30, without the vertex that each chain begins at. The threshold and the index of the third
chain were built together, so the line between them adds up its arrangements.

| chain | change | entries | KiB | floor, entries |
|---|---|---|---|---|
| Last seen: a top-100, and a left join and slide | at first | 241,300 | 2,930 | 200 |
| | thresholds | 6,400 | 60 | |
| Latest loads: a sum, a join and a sum | at first | 95,400 | 1,170 | 47,800 |
| | a join that keeps nothing | 47,800 | 515 | |
| Latest voltages: extremes, a filter and a top-50 | at first | 237,000 | 3,600 | 47,700 |
| | a threshold | 146,000 | 2,950 | |
| | the view is read through an index | 99,200 | 2,320 | |
| | bags in the group's entry | 50,600 | 2,040 | |
| | a minimum and maximum share a bag | 50,600 | 1,180 | |
| Shares of a minute | at first | 55,700 | 890 | 3,400 |
| | read from the join | 6,400 | 97 | |
| Ranks in a minute | at first | 42,700 | 730 | 3,100 |
| | stored where they are worked out | 42,700 | 650 | |
| All | at first | 672,000 | 9,320 | 102,000 |
| | now | 154,000 | 2,500 | |

The last two changes also remove an exchange, so that the benchmark's epoch has six stages and not seven.

The machine was shared, at a load average of 30 to 150, and one binary's times differed by 40%. So CPU is given as the owners'
instructions, in millions an epoch, counted by Callgrind. The first line is a mean of nine epochs, and the others are the fourth.
They leave out the replicas, whose work follows the table above. The floors are estimates, at 20 instructions for each value that is read or
written.

| chain | its first vertex | after that, at first | now | floor |
|---|---|---|---|---|
| Last seen | 132 | 392 | 109 | 10 |
| Latest loads | 323 | 438 | 340 | 25 |
| Latest voltages | 264 | 893 | 545 | 25 |

A threshold's scan adds 90 to every third epoch of the first chain. Decoding a number took about 60 instructions, because a loop that
inverts its bytes had the compiler take it apart. With that mended the last two chains took 40 fewer each, though other
changes came between those two counts. The shares and ranks were not counted.

A `dense` run of 12 s was valid. The second workload has one threshold, which had 2 of about 30,000 samples. In runs of 8 s it
took 7.2, 6.2 and 6.9 CPU-seconds a million rows, against 6.1, 7.6 and 7.2 before, and the third workload 54.0 against 53.2.
Those builds also differed by other changes, and at that load their freshness says nothing.

## Reading the vertex before

[owners.md](owners.md) had rejected this: that vertex is ahead of an operator that has a backlog, and its rows may expire.

| option | why |
|---|---|
| Subtract the queues from what is read | Each map between has a queue too, and a queue can be far larger than what the operator has taken. Not built. |
| Take changes only as hints, and keep what was last given out | A change that is undone while it waits cancels, although a refill has seen it. Not built. |
| No gate between the vertex and the operator | Taken. What is read is then exactly what the operator was given. |

An operator without a gate must be cheap and bounded by its input, which a top-N and a slide are not. So the part that
reads is an operator of its own, the *threshold*, and the top-N, join and slide after it are unchanged and keep their
gates. It shows only the rows up to a cutoff, and scans the vertex when the cutoff must move. Expiry needed no work: a vertex
that an operator rests on already kept its rows.

We first planned a lazy timer for each key in the slide, and a left join that reads the aggregate. Neither was needed. A
row that is not due is passed on with the last possible time and no other values, so its changes cancel before the join.

A scan is paid for by the changes since the last, and one that comes too soon shows four times as many spare rows. So
`ORDER BY last_seen LIMIT 10`, whose first rows all leave in every epoch, costs a bounded number of entries read for each change.
A vertex of over 16 MiB in a partition is not scanned again, and has all its rows shown, as before.

## Views that are not stored

**A view with `HAVING`** had rows of its own, so that a read costs what it returns. Reading the aggregate instead is
right only if most groups pass, which the planner cannot know. An index of the passing keys suits both cases, and changes
only when a group comes or goes. Its subscribers compare every changed group, and not only those that pass.

**A share** is read from the join's two sides. The epoch still makes the pairs and divides, without keeping the result,
because a division can overflow and the view must then fail for all its readers. That also gives its row count and its readers'
changes as before. A join that pauses in one total's rows notes where, or a view that is created meanwhile would import half a change.

The price is in reads by district, which now ask every partition and seek once for each minute. Reading them from the
aggregate by district, with the totals copied to every partition, would avoid that. But it costs an entry for each late minute
and partition, which is more than it saves on a large cluster. Reads by minute, which took the whole view, now take that minute.

## Weighed, and not built

| idea | why |
|---|---|
| Ranks worked out when they are read | A read of one district would rank all 240 for each row that it returns. And a late row seldom sets a peak once its minute has many rows, so the ranks that an epoch writes fall from 39,500 in epoch 30 to 8,800 in epoch 300. |
| An aggregate over a top with no state | It would save 95,000 entries, but must read all of a group for each change, and nothing bounds a group. |
| One entry for all of a substation's latest rows | It has more bytes, since an epoch changes three rows in four, and a replica's cost follows bytes more than entries. |
| No letters between two tasks of one partition | Writing and gathering them is about a fifth of what those aggregates have left. |

## Wrong guesses

- **CPU would fall as entries did.** The owners' instructions fell by far less. Most of what is left is an aggregate's
  ordinary work for each group, and turning groups and tops into rows.
- **The bags' cost was their second entry.** Moving them saved 2% of that chain's instructions. Listing, sending and
  comparing each value twice, as bytes, was the cost.

## Planted bugs

Each of these fails a test: a threshold that refills one row late; one that ignores `now()`; a join that reads the new rows of
both sides; a gate on the maps before an operator that reads past them; an import that ignores a half-done change; a shared
bag that overflows unnoticed; bags of format 1 that are not looked for; and a subscriber that is not told of a changed total.
