# SET TIME ZONE INTERVAL set another zone

**Found by.** An independent test of clients, run by a model.

**How it showed.** `'-5 hours -30 minutes'` set -04:30, and `'3 hours ago'` set UTC.

**Cause.** A leading minus was taken for the sign of the whole, and the rest was read as a positive length, or else as zero.

**Fix.** The text is read as any interval is. Days and months are refused, as in PostgreSQL.

**Cost.** Seconds are refused, as a zone here has none. They were rounded away.

**Test.** The last statements of `gateway_settings.slt`.
