# Wide values in views passed the memory cap

**Found by.** `scripts/memory-cap`, whose limit was 1.25 times the cap. It is now the cap itself.

**How it showed.** At 256 MiB, in release builds: 2 GB of 100 kB values into two views took a node to 354 MiB, one huge write to 260, and
three texts of 60 MB to 300. Filling a view of `max` and `min` from a keyed table of such values took it to 734. An all but idle node of 128 MiB had 135.

**Causes,** from heap profiles of all three nodes at their peaks, and the last two from `/proc` and reading:

| cause | fix |
|---|---|
| A chunk of a queue had up to 8 MB, each partition takes at least one in an epoch, and all went to one key. | Chunks of wide rows have 256 KiB. A node takes only so many slices in an epoch that one row makes too large. |
| What a reader sends was tested between batches of up to 8 MB, and for each view alone. | Wide batches are cut smaller, and count together as a huge write's do. |
| A merge wrote its output by the size of the blocks. Keys that compress to nothing left an index of 19 MiB. | The index counts. |
| A fill from a keyed table or a view read 8 MiB in each partition, whatever the cap. | That follows the cap. |
| `lower` and `reverse` copy a wide result without reserving. | A view's wide result reserves for one copy. |
| The kernel maps the program in large runs: 100 to 120 MiB, of the 128 that were set aside for it and the epoch together. | A node gives those pages back when they pass a quarter of its cap. |

The last frees nothing that a container could not have reclaimed, and the pages stay in the kernel's cache. It does lower resident memory, by 40 to 60 MiB.

**Cost.** Those 2 GB of equal values took 473 s, at a load of 100, and had taken 46 s at 50. Nothing else was measured. Rows of 1 KiB or more put their views behind sooner. A view is suspended for a text on its way at half the
earlier size: about 24 MB at 256 MiB. Nodes under about 512 MiB map their code again and again.

**Test.** The cases `wide-views`, `wide-fill`, `wide-row` and `packed-write`. CI runs their small versions.

The case `wide-tables` again writes a row into each table, and `window-partition` writes 250,000 rows at a time. Each case accepts only its own error code.
