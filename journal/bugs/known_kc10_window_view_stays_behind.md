# A window over a large, changing partition stays behind (open)

**Found by.** A reading of the docs' known limits, and then an independent test, both by a model.

**How it shows.** A view gives each of 400,000 readings the total of all, and a reading arrives every 50 ms. The view is never readable.

**Cause.** Each reading changes every row, which takes many epochs, and a view is read only in an epoch that it has wholly taken in.

**Designs.** None was built. Holding writes back until the view has caught up would stall all other views. Serving the last epoch that it finished would give old rows.
Storing the rows and their total apart, and joining them in the read, would mend this shape. The planner does that only for shares of a period, whose rows
are in one partition. It would not mend a running sum whose first rows keep changing.
