# The draft was lost

**Found by.** An independent test of the console, run by a model.

**How it showed.** It went with a change of password, and with a reload if it named `password_changed_at`.

**Cause.** A refused login cleared it, and any such word kept it from being stored.

**Fix.** It is stored for its role then too, unless it may set a password.

**Cost.** None.

**Test.** In a browser: "a draft outlives a new password and a reload, unless it sets a password". It fails without the fix.
