# Rare SQL: PostgreSQL's answer, or a refusal

## The problem

Some answers of PostgreSQL rest on a type that we lack, or on what its parser happens to add. Each was imitated for the cases that had been seen, and each imitation left others wrong.
The rule is now: give its answer where that is simple and certain, and else `0A000`.

## Grouping sets

If one key can be computed from another, an expression can be read from either, and the two readings are NULL in different sets. A throwaway generator paired 85 expressions
that were chosen to collide, as keys and items, and asked PostgreSQL 15 and 18 too. Three more expressions were added for the last column, which tries every pair over one column.

| our answer | before, of 12,000 random queries | after, of 4,813 |
|---|---|---|
| that of both | 11,646 | 3,450 |
| that of 18 only | 86 | 246 |
| that of neither | 60 | 0 |
| `0A000` | 85 | 1,116 |
| `42803` | 14 | 1 |
| PostgreSQL refuses | 109 | 0 |

The guess was that most differences were ours. But 15 fails to make a key NULL within an expression if it has a correlated subquery, or stands under `NOT`, and 18 gives our answer. Those stay.

| option | why |
|---|---|
| Imitate more of its parser | A comparison here converts straight to the digits that both sides need. A step between would change the graphs of sound views. |
| Refuse every expression once a key can be computed from the others | It refuses `to_char(date_trunc('month', day), ...)` under `ROLLUP (date_trunc('month', day), day)`, which is an ordinary report. |
| Refuse where the computed key is of a kind that PostgreSQL makes by itself | Taken: a test, or a cast that widens. So are two spellings of one key, and an expression over a key that is an uncorrelated subquery. |

The refusals are many in that table because nearly all its queries have such keys, and most of them had been answered rightly. The general statement generator met none in 25 further seeds.

That still refused 6 of 40 ordinary reports that had been right, such as `to_char(day, 'DD')` under `ROLLUP (date_trunc('month', day::timestamp), day)`. No cast or rewriting turns one function into another,
or `IS NULL` into `>`. So an expression now counts only if its last operation may be the key's.

The aim was to delete `bind/written.rs`. That failed: a stored view is bound again whenever it is filled, and must get the plan that it has. So the refusals apply only to new statements,
and a stored view of such a shape reads the columns that it names, as before.

## The others

| case | choice | not chosen |
|---|---|---|
| `USING` of numbers with different scales | PostgreSQL shows the side that is a plain `numeric`. Where that is not known, as of a view's column, using the merged column is refused. The join itself is not. | Recording it for each view's column: the stored ones lack it. |
| `ON CONFLICT` with the key `1.00` for `1.0` | A new kind of logged row, `Op::Merge`, keeps the stored spelling. Only keys of plain `numeric`, `interval` or a float use it. | A refusal, which would break every upsert into a table with `id numeric PRIMARY KEY`. |
| The order of a `regclass` | A name gives its OID back, so it can be sorted wherever an expression may stand. Set operations and `max` are refused. | A column type, which stored data would have to know. |
| A `bpchar` parameter | It loses its padding where it is stored, compared or cast. Elsewhere a padded value is refused. | Refusing all padded values: a program that copies `CHAR(n)` columns stores them. |
| Tied rows above a window without an order | SQL leaves their order open, so this is no bug. | |

`Op::Merge` is an upsert in all else. Its partition decides the spelling from its stored row and the epoch's earlier rows, so a repeated attempt gives the same. Fills and backups see only the stored rows,
and after a `TRUNCATE` there is none to keep. `recover` [follows the same rule](bugs/recover_respells_keys.md). Half of the history check's writes to registers are such upserts.

A `bpchar` that passed through `coalesce`, `CASE` or a subquery still [compared as text](bugs/bpchar_compares_as_text.md). Following it takes the type itself, and giving `coalesce` of a `varchar`
PostgreSQL's type would change the columns of stored views. So the uses that are known to be right are listed, and any other is refused.

## Sizes

`pg_size_pretty` of any size was NULL, so that psql's `\dt+` would not fail. A statement now asks one replica of each region and partition, once.
For four million rows in 12 regions it gave 138,110,245 bytes, which was the size of one node's Parquet files.

| option | why |
|---|---|
| Report sizes with every epoch, as views do | Every epoch would pay for what is rarely asked. |
| Turn the argument into an OID by `to_regclass` | Tried. That is a `CASE` over all relations, and `pg_size_pretty` copies its argument. With 1,000 tables `\dt+` took 9 s in a debug build, and sorting by size got `54001`. |
| List each size under its OID and its names | Taken. The same took 1.1 s. |
