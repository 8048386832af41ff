# Rejects land in public

**Found by.** An independent test of rights, run by a model.

**How it showed.** With `search_path = hr`, a source's rejects were created in `public`, where analysts could read them.

**Cause.** Their name was never resolved.

**Fix.** It is sought and created by the search path, as any table's is.

**Cost.** Sources that exist keep their tables.

**Test.** `rejects_are_found_by_the_path_and_stay_fit_and_private` in `tidemark/tests/kafka/names.rs`. It fails on 0.3.0.
