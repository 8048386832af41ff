# An ADBC ingest is saved in part behind HAProxy

**Found by.** An independent test of clients, run by a model.

**How it shows.** Behind HAProxy in `mode http`, a client is killed after two batches of three, and those two are saved.

**Cause.** The proxy ends an aborted request with an empty last frame, just as the driver ends a whole one, and resets it only later. ADBC's end [is trusted](failed_flight_ingest_is_saved_in_part.md).

**Fix.** None. Up to that frame the node gets the same calls, headers and messages as from an ingest of two batches, which it must save.
Waiting for the reset would be a race, and slow every ingest. Demanding a count would stop every ADBC program with `autocommit=True`.
A proxy that passes TCP through is safe, and so is ADBC's default of `autocommit=False`.

**Closed.** [Every ingest needs a count or a commit](../flight-tokens.md), ADBC's too. The test is `test_an_ingest_needs_a_count_or_a_commit` (`scripts/clients/test_adbc.py`).
