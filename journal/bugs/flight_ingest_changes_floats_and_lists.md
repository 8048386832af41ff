# A Flight ingest changed floats and lists

**Found by** an independent test of Flight SQL, run by a model.

**How it showed.** The 32-bit float 123456792 became 123456790, and an empty list the document `{}`.

**Cause.** Both passed through PostgreSQL's text.

**Fix.** A float above 2^24 has all its digits, as in `load`. A value for a document is written as JSON.

**Other ways.** Widening every float exactly would turn 0.1 into 0.10000000149.

**Cost.** None that is known.

**Test.** `test_a_value_is_ingested_as_its_text_alone_and_in_a_list` (`scripts/clients/test_adbc.py`). It was seen to fail without the fix.
