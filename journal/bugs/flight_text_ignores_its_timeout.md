# `SET statement_timeout` did not apply within its Flight text

**Found by** an independent test of clients, run by a model.

**How it showed.** `SET statement_timeout = '50ms'` and a long query, sent as one text, ran without a limit.

**Cause.** A Flight call set its deadline once. The PostgreSQL protocol does so for each statement.

**Fix.** Flight does the same.

**Cost.** A text of many statements can take longer than one timeout.

**Test.** `a_timeout_applies_to_the_rest_of_a_flight_text`.
