# The console inserted twice from the keyboard

**Found by** an independent test of 0.2.0, run by a model.

**How it showed.** Ctrl+Enter twice, 150 ms apart, saved two rows and showed one `INSERT 0 1`. Enter held on the Run button saved four.

**Cause.** [The guard for double clicks](console_double_click_inserts_twice.md) used the browser's count of clicks, which keys do not have.

**Fix.** A second press within 500 ms, for the same text, is ignored. So is a held key on the button.

**Test.** "a key that is pressed twice, or held on the button, runs a statement once", in the console's tests. Without the fix it saves five rows for two.
