# A source that was altered to CSV had no list of columns

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** After `ADD COLUMN` each record was rejected, and after a drop its values shifted.

**Cause.** Only `CREATE SOURCE` wrote out its defaults.

**Fix.** `ALTER SOURCE` does too. Leaving CSV drops the list. `RESET` of an unknown option is now an error.

**Cost.** A source that 0.3.0 altered so gets its list at its next `ALTER SOURCE`.

**Test.** `an_altered_source_gets_the_defaults_of_a_new_one` (`tests/kafka/fields.rs`). It was seen to fail without the fix.
