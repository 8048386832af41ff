# `load` refused a time series as pandas saves it

**Found by** an independent test of 0.2.0, run by a model.

**How it showed.** A file with the header `,kw` was refused, and the advised flag loaded it without its times.

**Fix.** An unnamed first field that holds dates fills the table's only column of times, if the header does not name that.

**Not chosen.** Filling whichever column is left. The same header stands above pandas' row numbers, which would silently become ids.

**Test.** `files_as_people_save_them_load_as_clean_ones_do` (commands).
