# Very many segments stall other views (open)

**Found by** `scripts/memory-cap --scale 1 many-segments`.

**How it shows.** Nodes of 256 MiB take rows of 1,600 columns until they give `53200`. An unrelated view fell 12 s behind in two runs, and 70 s in one on a quieter machine. No node passed its cap.

**Not fixed.** The cause was not traced. It has no expected failure, since CI judges no time.
