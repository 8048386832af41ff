# A name exists only inside its transaction

## The problem

Until 0.4.0 a lone `SET write_id` named the connection's next write. A pool could hand that connection to another client, whose write was then dropped as a repeat. A driver could send a batch as many transactions, of which only the first had the name.

Each case had got a guard: a mark on `DateStyle` that PgBouncer carries along, the spellings in which three poolers set it, a claim on the waiting name, a second name that recorded the rest of a batch, a memory of names in doubt, and the noting of every write that failed or was skipped before it ran. Two cases were left, each with a proof that no server can tell them from sound programs.

## The rule

The name ends with its transaction, whether or not `LOCAL` was said. A transaction without `BEGIN` that sets one and neither writes nor defines fails at its end with `25P01`. All the guards above are deleted.

| option | why not |
|---|---|
| Refuse the `SET` itself, if it is the last statement | In the extended protocol the server would have to wait for the next message. It would also miss `SET write_id = ...; SELECT 1`. |
| Refuse a block that names nothing too | A loop over no rows is a sound program, and its client has said where the name ends. |
| Keep the lone form on connections that show no pooler | An untracked pool looks like one client. |

What stays: the refusal of a write whose name `ROLLBACK TO` has undone, and of a text that JDBC is about to split after 255 statements.

## What it costs

A driver that sends `COPY` only by itself, as tokio-postgres does, needs `BEGIN` and `COMMIT` around a named one. That is one round trip more than the lone `SET` took. About 30 of our own tests used the lone form.
