# A reader's view blocked the owner's `DELETE`

**Found by.** An independent test, run by a model.

**How it showed.** A reader erased a key from its view of maxima. The table's owner got `55000` for a `DELETE`, and `42501` for dropping the view, even after a `REVOKE`.

**Cause.** A view that may no longer read its table still binds it, and only its own owner could drop it.

**Fix.** Such a view may be dropped by a role that owns every table under it and under its readers. That role could already take all their history by `TRUNCATE`. [Fewer corrections are refused](erased_view_cannot_heal.md), too.

**Cost.** The owner must revoke first. A view that also reads another role's table still takes its owner or an administrator.

**Test.** `view_cut_off.slt`. It was written with the fix, and only the script was seen to fail without it.
