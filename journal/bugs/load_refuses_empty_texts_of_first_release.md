# `load` called a file edited that 0.1.0 had loaded

**Found by.** A lead from an independent test of upgrades, run by a model.

**How it showed.** A CSV had `""` in some rows. After the upgrade it was refused as edited, also once it had grown.

**Cause.** Release 0.1.0 read `""` as NULL, so only the other rows matched its record.

**Fix.** A CSV's rows are also hashed in that reading, and that is compared with 0.1.0's loads alone.

**Cost.** One more hash of each row, in a table that has such a load. The old rows keep their NULLs.

**Test.** `a_file_whose_empty_texts_the_first_release_took_for_null_is_known`. The test of
[the refusal of unknown files](load_doubles_file_after_upgrade.md) had used `""`, and now uses another `--null`.
