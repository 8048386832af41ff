# A text over HTTP was committed though its query would have failed

**Found by** an independent test of the clients, run by a model.

**How it showed.** `INSERT ...; SELECT ...` saved its row, although the query divides by zero beyond `max_rows`. Over the other protocols it saves nothing.

**Cause.** The query was dropped where its result was cut.

**Fix.** The other rows are computed and discarded if the transaction has changes, or if a later statement of the text writes or defines.

**Cost.** Such a text takes as long as its whole query. One that only reads still stops at the cut.

**Test.** `a_text_saves_nothing_if_its_query_fails_beyond_the_cut` (gateway).
