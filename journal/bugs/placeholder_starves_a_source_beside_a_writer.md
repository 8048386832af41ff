# A source with placeholders starves beside a writer

**Found by** an independent test of the fixes to sources, run by a model.

**How it shows.** A client updates one row ten times a second, and the source's backlog has placeholders for it. The source saves nothing, and says `running`. It goes on once the client stops, or writes once a second. Nothing is lost.

**Likely cause.** A write reads up to 2,048 rows back, and is rejected if one has changed since. Each retry is as large.

**Not fixed.** Plain sources have this since they [keep long values](flattened_debezium_delete_keeps_its_row.md). That fix stays, since they overwrote those values before. Smaller retries were not tried.

**Test.** `scripts/bugs/open/placeholder_starves_a_source_beside_a_writer.py`.
