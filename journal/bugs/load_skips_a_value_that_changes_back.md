# `load` skips a value that changes back

**Found by.** An independent test of the fixes to `load` and `export`, run by a model.

**How it shows.** With a key that defaults to `current_user`, files with 1, 2 and 1 leave 2.

**Cause.** [The fix for generated keys](generated_key_doubles_every_file.md) took every default that is no literal for a generated one.

**Fix.** The server computes each such default in two epochs. It is generated only if the values differ.

**Test.** `rows_whose_keys_the_table_makes_up_are_saved_once`. It was run only with the fix, and the finder's script both ways.

**Cost.** A wait for one epoch.
