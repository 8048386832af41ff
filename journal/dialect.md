# PostgreSQL's grammar, patterns and constants

## The problem

Release 0.1.0 answered `SELECT 7 ISNULL` with 7, ignored `ESCAPE NULL` and `interval(0)`, took `CET`
for a zone with summer time, and matched `http|https` by Perl's rule. To learn how much else there
was, we sent PostgreSQL 15's regression SQL to a cluster of three nodes and to PostgreSQL 15.18, and
compared rows, column names and SQLSTATEs. Tables of `name` and `char(n)` were made with `text`. Writes
went to PostgreSQL only if we had taken them, so both held the same rows. Statements about roles,
`COPY` and transactions were left out.

| of about 35,800 statements | 0.1.0 | now |
|---|---|---|
| The same rows, or a write that both take | 5,302 | 5,751 |
| Other rows | 114 | 9 |
| `XX000` | 0 | 0 |
| `42601` for valid SQL | 795 | 0 |
| `42883` where PostgreSQL answers | 1,011 | 0 |
| Another error where PostgreSQL answers | 703 | 64 |
| An answer where PostgreSQL fails | 288 | 183 |
| Both fail | 2,129 | 1,396 |
| `0A000` | 15,720 | 18,470 |
| Not judged: a table was never made, or the rows describe the server | 9,785 | 9,916 |

"Now" includes the new numerics and the one planner of subqueries, which account for most of the rows
that became the same.

Of the 9, seven are windows over ties, whose order is open, and two were [cube roots](#last-digits). Of the 64 errors, 62 are
values beyond our stated ranges of intervals, dates and numerics, which get the code that PostgreSQL gives beyond its own. Two
are `ANALYZE` of a catalog table. Most of the answers where PostgreSQL fails name an object that was never made, in a query of
the catalog that reads no row.

About 400 more were reported as mistakes, and are now `0A000`: system columns, whole rows, columns that our catalog lacks,
storage parameters and dates such as `1/8/1999`. That turned 68 real mistakes into `0A000` too. Only a constant date gets the new code.
One in a row keeps `22007`, since a view stores that error and must get the same one when the row leaves.

## The parser

| option | |
|---|---|
| Keep `sqlparser`, and patch its tokens and its tree | What 0.1.0 did, for two precedences and five constructs. It cannot tell a mistake from syntax that it lacks, so each false `42601` needs its own patch, and a misreading such as `ISNULL` shows only when someone meets it. |
| `libpg_query`, PostgreSQL's own parser | Exact, but it brings a C build and `bindgen`, and its tree would have to be converted to the binder's, which is about as much code as a parser. Not built. |
| Our own descent into `sqlparser`'s tree | Chosen. The grammar of queries is small and stable, and the binder did not change. |

It shares one lexer with the gateway's commands. It reads each token once, so the count of rereadings
and the limit of about 16 nested calls are gone. It refuses what PostgreSQL refuses, such as
`count(*) year` and `a == b`, so a view of format 1 is read by a lax mode that still takes them.

## Regular expressions

PostgreSQL fixes the whole match first, as the longest or the shortest, and then divides it among the
parts. The `regex` crate cannot be configured to do that. Translating only the syntax would serve `~`,
where the choice of match does not show, but `substring` and `regexp_replace` would have had to refuse
every alternation and lazy quantifier.

We read the pattern ourselves, and ask `regex-automata`'s lazy DFAs two things: where a part can end,
going forward, and where the rest can begin, going backward. Each division is then two linear scans.
Stepping the DFA by hand gives up the crate's search for literals, and is what lets a search be stopped.
Nothing is cached between batches, so no pattern holds memory while it is not in use.

We compared seeded random input with PostgreSQL, the patterns over 12 texts each. No value differed.

| input | statements | one side alone fails |
|---|---|---|
| Nested groups, alternations, greedy and lazy quantifiers | 5,500 | 1, which PostgreSQL finds too complex |
| Jumbles of a pattern's special characters | 5,500 | 0 |
| `LIKE`; `SIMILAR TO` | 5,500 each | 0 |
| Intervals, with and without fields | 5,500 | 749 that we refuse; those we read had a stray unit, as in `1:2 week`, which PostgreSQL 15 ignores |
| Operators without parentheses | 5,500 | 7 of `+'1'`, since mended; 5 that only we take, such as `'1' >> NULL` |

Views of format 1 keep the old kernels, since a row must leave a view with the value that it came with.

## AND and OR

PostgreSQL promises no order, but people rely on `n = 0 OR 1 / n > 2` and on `kind = 'n' AND s::int > 5`.
Release 0.1.0 guarded only a division, and only by earlier tests of the same column. Now anything that
can fail for ordinary values is guarded by the earlier operands. In an `AND` the guard must read only
the operand's own tables, and an equality of two tables gets none, or filters would stop sinking and
joins would lose their keys. Guarding every overflow would put a `CASE` around every sum. So it is guarded
only for integers, whose range people do meet, and in an `AND` only for an operand of one table: a view keeps a comparison
of two tables as an extreme, and could not see it inside a `CASE`.

That left overflows of floats, numerics and times, long chains, and operands of two tables. Views turned out
not to have the problem: they find failing rows by halving, and for one row DataFusion stops at the operand that
decides. So a query's final plan now does likewise. It evaluates each `AND` and `OR` as before, and only after
an error gives each operand just the rows that are still open. That hides nothing from the optimizer, which has
run by then, and costs nothing while no row fails.

A subquery that equates its key with the outer row's is computed for all its keys, so its other conditions met rows that
PostgreSQL never tests. One that can fail now waits for the join with the outer values. `EXISTS` and `IN` are left as they
were, since PostgreSQL moves their conditions to the scan too.

## A WITH query that is used twice

Each use is bound and planned apart, so a `LIMIT` among ties could pick other rows for each. Computing it once
needs a stage whose rows are kept for several readers, in queries, and would stop filters from sinking into it. That was not built. Instead the
other columns break each tie, where the name is written more than once. It costs wider sorts, and only there. A longer order would change
a `RANGE` frame, so for `last_value` and `nth_value` over one a query does hold the rows, and a view keeps the same
columns for each use, by which it orders ties. It is still open which of two equal values, such as 1.0 and 1.00, stands for a group.

## Last digits

About 45,000 random calls of the scalar functions, nested and with extreme arguments, were compared with PostgreSQL 15 as text.
The earlier generators had compared floats by value or to nine digits, and so had missed these:

| differed | cause | now |
|---|---|---|
| `cbrt`, as the regression SQL had shown | Rust links its own, which is correctly rounded. That of glibc 2.36 misses 406 of the first 1,000 perfect cubes. | The C library's. |
| A float's text with an exponent | Rust rounds a tie up. Both Rust and `ryu` also take digits that lie midway between two floats, as `1e23` does. | Ties go to even, and such digits get one more. |
| `to_timestamp`, by a microsecond | PostgreSQL counts from the year 2000 before it rounds. | Likewise. |
| `date_part` of seconds, or of an interval's epoch | We rounded the exact field once. PostgreSQL adds its parts as doubles. | Likewise. |
| `to_char` of NaN; `radians` of the least double | A stray point; no check for underflow | Mended. |
| `width_bucket` next to its upper bound | [PostgreSQL 15 rounds it into the wrong bucket](numerics.md#what-the-comparison-found). | Ours stays. |
| Oslo's time in 1890 | Debian builds its zones with IANA's `backzone` file, and our library without. | Ours stays. |

We first kept our cube root, since it is the better one, and a row could leave a view with another value than it came with once a
node's library is upgraded. But `sin` and `exp` carry that risk already, and the rule is PostgreSQL's value, not the best one.
Views of format 1 keep the former functions.

## Memory

A function's result is built in a buffer that reserves before it grows, and the Arrow buffer owns the
reservation, so it lasts as long as any operator holds the column. The first 4 MiB of a column are free,
or an ordinary sort of concatenated text would spend the budget instead of spilling. The budget is its
own, since a sort keeps the queries' pool nearly full by design. A view is charged but never refused by
the budget: it stores a row's error, and must get the same one when the row leaves.

Peaks of the fullest node in MiB, at `--memory 512MiB`:

| | 0.1.0 (release build) | now |
|---|---|---|
| `'q' ~ repeat('ab.c', 1500000)` | 1,346 | 93, `54000` |
| `repeat('x', 100000) \|\| g` for 8,192 rows | 1,651 | 131, `53200` |
| `replace(repeat('x', 100000), 'x', repeat('y', 100000))` | over 2,000 | 131, `53200` |
| A running `string_agg` over 12,000 rows | over 2,000 | 116, `53200` |
| `string_agg(..) OVER ()` over 8,000 rows | over 2,000 | 111, `53200` |
| A constant of 100 kB in a `CASE`, for 8,192 rows | 1,652 | 141, `53200` |
| Another pattern for each of 8,192 rows | not measured | 113, answered |

Our first attempt bounded only the functions, and left three cases. DataFusion repeats a wide constant
for each row of a `CASE`, a projection or one of its own functions (885 to 1,665 MiB). A folded constant
of 30 MB was copied by the planner until it took 1,118 MiB. And `string_agg(..) OVER ()` became an
aggregate joined to every row (over 2,000 MiB). So a constant of over 2 KiB is repeated by us, a call
that gives over 1 MiB is not folded, and that window stays a window.

`lag` with a default of 100 kB over 8,192 rows peaked at 992 MiB, so a wide default becomes a `CASE` too.
Other operators that copy a wide value for many rows are not covered by this.
