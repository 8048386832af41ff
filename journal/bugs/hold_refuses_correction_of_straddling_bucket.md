# Under a hold, a correction of a top row was refused

**Found by.** A reading of the code, by a model.

**How it showed.** A view kept the top row of each time bucket, and one bucket straddled the end of the stream's retention. While any view of the stream was
suspended, deleting that bucket's top row got `55000`.

**Cause.** Summaries of expired rows drop the buckets that no correction can reach, and a hold lets corrections reach them. So under a hold every
bucket that began before the retention's end counted as a gap, though only those that have expired whole are dropped.

**Fix.** Only those count. It costs nothing.

**Test.** The end of `a_deleted_extreme_gives_way_to_one_that_has_left_the_disk`.
