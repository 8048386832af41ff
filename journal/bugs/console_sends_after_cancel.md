# A statement was sent after Cancel

**Found by.** An independent test of the console, run by a model.

**How it showed.** It was saved if the editor's own `FLUSH` had been pending.

**Cause.** Nothing looked for a cancel between the two.

**Fix.** The editor does.

**Cost.** None.

**Test.** In a browser: "a statement that is cancelled before it is sent stays unsent". It fails without the fix.
