# dbt's full refresh dropped the sink of a model's reader

**Found by** the model that made [the fix for a model's own sink](dbt_full_refresh_drops_a_sink.md).

**How it showed.** Model `b` read model `a`, and had a sink. After a full refresh both views were back and the sink was gone, so its consumers kept stale rows.

**Cause.** dbt refreshes each model in its own transaction. The `CASCADE` of the first took `b`, and only a name that the same transaction made again kept its sink.

**Fix.** The catalog already knew which views go only because another is dropped and made again (`swept_by_swaps`), to guard their history. Their sinks now stay, as after a rename: each fails until its name is back, and the name is kept for its last owner. It then sends a reset. No stored form changes.

**Not chosen.** Having every `CASCADE` leave its sinks. Whoever drops a view for good expects its sink to go, as it does in 0.3.0.

**Cost.** A program that creates the sink again gets `42710`. If the reader never comes back, its sink fails until it is dropped. It takes effect when the upgrade finishes. A rebuilt table or plain view beneath the reader still takes its sink, with its history.

**Test.** `a_sink_waits_for_a_view_that_went_only_as_its_source_was_made_again` (`tests/kafka/names.rs`).
