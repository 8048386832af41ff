# A lapsed hold stays so after its view is given to the source's owner

**Found by** an independent test of [holds that lapse](../lapsing-holds.md), run by a model.

**How it showed.** An administrator took over a failing view, as the manual advises. Its sources went on expiring, so a later bad row could still make it fail for good.

**Cause.** Ownership was asked only of the views that still held.

**Fix.** Only another role's view stays lapsed.

**Test.** `a_lapsed_view_holds_again_once_it_is_given_to_the_owner` in `meta`.
