# `load` doubles a file whose times are respelled and read in another zone (open)

**Found by** the model that fixed [the same for dates and decimals](load_doubles_file_in_another_format_and_reading.md).

**How it shows.** Rows with `10:00:00+01:00` are loaded as JSON Lines, and again as CSV with `10:00` and `--time-zone UTC`. Every row is there twice.

**Why it stays.** The second file is byte for byte what the next hour's readings would be, if no value had changed. A date has two readings, but a time has one for each zone.
Hashing in all of them would refuse every such file for a day.

**Test.** [The script](../../scripts/bugs/open/load_doubles_file_in_another_format_and_zone.py) is an expected failure.
