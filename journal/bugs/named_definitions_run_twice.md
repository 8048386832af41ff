# Named definitions ran twice

**Found by.** An independent test of writes, run by a model.

**How it showed.** A named swap of two tables was swapped back by its repeat.

**Cause.** Only a transaction with rows saved its name.

**Fix.** A name that ends with its transaction is saved with its definitions. Such a transaction cannot drop what it has not created, like any named one. Under a name that waits for rows, several definitions with a drop or rename are refused.

**Not chosen.** Letting definitions use up a waiting name, or Flight's header. A program that names its write, creates its table and then writes would lose the name, or the rows.

**Failed attempt.** The first version saved the name itself. A tester, run by a model, then lost rows that were sent under the name of an earlier `CREATE TABLE IF NOT EXISTS`.
So definitions without rows save a derived name. `rows_are_no_repeat_of_definitions_with_the_same_name` tests that.

**Cost.** Three entries in a region's log.

**Test.** `named_definitions_take_effect_once`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
