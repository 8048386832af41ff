# Block commits into dropped schema

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** A block created `etl.readings`, and another connection dropped the schema. The table was committed as `public."etl.readings"`.

**Cause.** A full name does not say whether its dot follows a schema.

**Fix.** A definition's `Premises` have the schema of the name that it gives. Refusing every dotted name without a schema would have been shorter, but such names are allowed in `public`.

**Cost.** As for [the renamed table](block_drops_a_renamed_table.md). Tables that were misplaced stay where they are.

**Test.** `a_transaction_and_a_change_of_its_names_have_a_serial_order` in `gateway/tests/clients/names.rs`. It was written with the fix, so only the script was seen to fail.
