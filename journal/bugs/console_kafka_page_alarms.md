# The Kafka page alarmed other roles

**Found by.** An independent test of the console, run by a model.

**How it showed.** It said that its data may be old.

**Cause.** A missing right counted as a fault.

**Fix.** The page says whom it is for.

**Cost.** None.

**Test.** In a browser: "the Kafka page tells other roles that it is for administrators". It fails without the fix.
