# Suspicions that were ruled out

**A plain `INSERT` during a stream's deleting `TRUNCATE` survives it.** It was saved after the statement, and no later write
may be lost. PostgreSQL ends with the same rows: its `INSERT` waits for the `TRUNCATE`'s lock, and then adds them.

**A terminate just after a commit gives `57P01` for a saved write.** By reading: until the commit has its answer the code is
`40003`, and the statement's completion is then queued without a pause, ahead of the error. So `57P01` ends a connection whose
write was reported as done, as it can in PostgreSQL.
