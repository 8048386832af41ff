# Flight cut or refused ordinary values

**Found by** an independent test of Flight SQL, run by a model.

**How it showed.** Nanoseconds of a `time` were cut off. Lists of decimals, of zoned times or of nothing were refused.

**Cause.** Lists went through Arrow's cast, so only those that it leaves alone were let in.

**Fix.** Elements are converted as a column of their type is.

**Cost.** None that is known.

**Test.** `test_a_value_is_ingested_as_its_text_alone_and_in_a_list` (`scripts/clients/test_adbc.py`). It was seen to fail without the fix.
