# A `json` column failed a query that grouped by its table's primary key

**Found by.** The generator of statements: seed 412 at that time.

**How it showed.** `SELECT * FROM notes GROUP BY id` got `42883`, "could not identify an equality operator for type json".

**Cause.** The columns that a primary key determines are added to the keys, and a `json` can be no key.

**Fix.** Such a column is the least of its group's texts, which are all the same.

**Test.** `json.sql`.
