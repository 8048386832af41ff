# The scrub checked the page cache

**Found by** a review of the journal, and shown by an independent test of leads, run by a model.

**How it showed.** A block of view state went bad on the disk while the kernel had its page. No scrub found it.

**Cause.** Only segments were read with direct I/O.

**Fix.** So are view state, manifests, tails and files of names, a megabyte at a time. Dropping the pages from the cache instead would have
slowed queries. The cost is that these scrubs now use the disk, at the same pace as that of segments.

**Test.** `a_scrub_reads_the_disk_and_not_the_page_cache` in `state` counts what the kernel fetches. It proves nothing on a file system without a disk.
