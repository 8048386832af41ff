# A stray quote swallowed rows

**Found by.** An independent test of clients, run by a model.

**How it showed.** In a file with tabs and no quoting, one note began with a quote and a later one had an inch mark. 1,000 lines gave
200 rows. `"A" phase` lost its quotes.

**Cause.** The CSV parser takes any text behind a closing quote.

**Fix.** The reader follows each quoted field's quotes, and a row is refused, with its line, if more than spaces follow the closing one.
Titles are not judged, and a column that is left out only if it joins lines. A quote inside an unquoted field is still text.

**Not chosen.** Reading such a field literally: `"say \"hi\""` would keep quotes that its writer meant as marks. Failing in the reader
itself would have refused titles, and upset the search for the delimiter.

**Cost.** Such files must be quoted properly. Two stray quotes of which the second ends its field are well-formed CSV, and still join
their lines.

**Test.** `a_quote_or_a_comma_that_would_change_a_value_is_read_or_refused` in `tidemark/tests/commands/files/counting.rs`.
