# ADBC connected into autocommit

**Found by.** An independent test of clients and files, run by a model.

**How it showed.** A connection was opened while its node was cut off. Later a `DELETE` on it was saved, although the
program rolled it back without an error.

**Cause.** The driver asks `GetSqlInfo` whether the server has transactions, and takes any error for a no. That call
fetched the catalog, checked the role's lease, and could be cancelled.

**Fix.** The answer needs no catalog and no session, as its ticket is the question itself. The guard tells this call
from others by its first bytes. It asks only for the socket's token, or for a login that was not found wrong.

**Wrong guesses.** Dropping the catalog alone would have left ordinary roles, whose every call checks a lease, and the
`DoGet` that follows.

**Cost.** A node that cannot check a password tells the caller its name and version.

**Test.** `the_calls_that_a_driver_makes_by_itself_succeed_where_statements_are_refused` in
`gateway/tests/clients/flight.rs`.
