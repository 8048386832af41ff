# ADBC missed its mark, and could not write

**Found by.** The test `test_autocommit_without_a_handshake_outlives_its_socket`, which failed once in five runs. No release has the bug.

**How it showed.** 22 of 1,542 connections without a handshake, all opened to a sound node, got `25P02` for every write.

**Cause.** [An earlier fix](adbc_connects_to_stopped_node.md) refuses the writes of a driver that lacks a mark, and sent that only with the
answer about transactions, which is a `DoGet`. The driver now and then misses that reply's authorization: against a mock server, in about 2 of 100
connections, whether it came as a header, a trailer or both. It missed none of 1,398 with `GetFlightInfo`, or of 1,109 with `BeginTransaction`.
Why was not found.

**Fix.** The socket remembers that it gave the answer, unless the call's deadline may have passed. It lets unmarked calls write, and
repeats the mark in its replies to `GetFlightInfo`, so that it outlives the socket.

**Wrong guesses.** That the test raced with the closing of its socket. 1,200 runs passed, and it failed only when the node was paused at random.

**Not chosen.** Marking the `GetFlightInfo` that comes before the answer. A driver whose node stopped between the two would save what it rolls back.

**Second fix.** A connection that missed its mark was still refused if it lost its socket before its first query. The driver fetches every endpoint of
an answer, so this one now has six, each with the mark. No mark comes without the answer.

**Cost.** Five more small calls as such a connection opens. A driver that misses all six is refused as before.

**Test.** `test_a_driver_that_misses_its_mark_can_write` in `scripts/clients/test_adbc.py` hides the mark. It failed without the fix.
With the fix, none of 3,540 connections was refused. `test_a_driver_that_loses_its_socket_before_its_first_query_can_write` opens 200, and failed
without the second fix.
