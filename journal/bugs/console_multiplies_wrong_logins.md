# Each mistyped password counted about five times

**Found by** an independent test of the console in Chromium, run by a model.

**How it showed.** The fourth try was throttled, and showed an empty Overview.

**Cause.** The form opened the page at once, and each of its polls sent the wrong password. Only 401 brought the form
back.

**Fix.** The form tries the login with one request, and stays for 401 and 429.

**Cost.** None.

**Test.** "a password is asked for, and stored nowhere", in `crates/gateway/console/test/console.test.js`.
