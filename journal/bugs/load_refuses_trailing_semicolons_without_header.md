# `load` refused a file without a header whose rows end with a semicolon

**Found by** an independent test of 0.2.0, run by a model.

**How it showed.** "There are only 1 of 3 fields", even under `--skip-extra-columns`.

**Cause.** No delimiter gave exactly the table's columns, so the comma was taken.

**Fix.** Empty fields behind the last column do not count under that flag, or if no delimiter fits otherwise.

**Test.** `no_value_is_replaced_split_or_moved_to_another_column` (commands).
