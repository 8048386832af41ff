# `load` doubles a file whose times are respelled and read in another zone

**Found by** the model that fixed [the same for dates and decimals](load_doubles_file_in_another_format_and_reading.md).

**How it shows.** Rows with `10:00:00+01:00` are loaded as JSON Lines, and again as CSV with `10:00` and `--time-zone UTC`. Every row is there twice.

**Why it is [not promised](../known-files.md#what-no-program-can-tell).** The second file is byte for byte what the next hour's readings would be, if no value had changed. A date has two readings, but a time has one for each zone.
Hashing in all of them would refuse every such file for a day.
Under the same path, or with the same spelling, it is refused.
