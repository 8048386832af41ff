# The review of old views took readers to be younger than their sources

**Found by.** A reading of the code, by a model.

**How it showed.** No run showed it. A rewired reader would not have followed the new types of its source.

**Cause.** Views were reviewed in the order of their ids.

**Fix.** Each comes after its sources.

**Cost.** None known.

**Test.** `a_reader_follows_the_new_types_of_a_source_that_is_younger`, which was not run without the fix.
