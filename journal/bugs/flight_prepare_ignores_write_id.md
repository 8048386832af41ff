# A write_id on a Flight prepare was ignored

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** A client sent the header only when it prepared its write. The write had no name, so a retry counted twice.

**Cause.** Only a call that runs statements read the header.

**Fix.** A write that was prepared or bound under the header is refused (`22023`) until it is run under a name.

**Not chosen.** Giving the statement that name: every run but the first would be dropped. Refusing the prepare: ADBC sends its headers with every call.

**Cost.** Such a client must send the header with the call that runs the write.

**Test.** `a_write_that_is_named_only_when_it_is_prepared_is_refused` in `gateway/tests/clients/flight.rs`.
