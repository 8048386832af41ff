# A loser's rivals shared its turn

**Found by.** An independent test of the core, run by a model.

**How it showed.** A transaction of 0.3 s got `40001` 120 times in a row beside short ones of its role.

**Cause.** [The fix for pools](pooled_transaction_starves.md) gives a loser's place in the queue to every transaction that may be its next try, and they all used it at once.

**Fix.** Those who share a place use it one at a time, in the order of their coming. A new place for each would not do: the first try under a turn can lose to a write that was already under way.

**Cost.** For up to 10 s after such a loss, that role's transactions on the table run one after the other.

**Test.** `scripts/bugs/mended/rivals_share_a_losers_turn.py`. It fails without the fix.
