# dbt's full refresh dropped a sink, or was refused

**Found by** an independent test with dbt, run by a model.

**How it showed.** dbt drops a materialized view with `CASCADE`, and makes it again in that transaction. The sink was then gone, and its consumers kept stale rows. An owner who was no administrator got `42501` instead.

**Cause.** The drop took the sink along. While the transaction was drafted the sink still held the name, and only a rename had noted whose that was.

**Fix.** A drop notes the owner too. From format 5 on, a transaction takes back each sink whose name it has made again, if the new owner has the old one's rights and the relation can be followed.

**Cost.** A program that creates the sink again after such a transaction gets `42710`.

**Later.** [The sinks of the view's readers](dbt_full_refresh_drops_a_downstream_sink.md) were still dropped.

**Test.** `a_sink_outlasts_a_transaction_that_drops_its_view_and_makes_it_again` (`tests/kafka/names.rs`). Only the finder's script was seen to fail without the fix.
