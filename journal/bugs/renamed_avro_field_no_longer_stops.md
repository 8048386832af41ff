# A field that a new Avro schema renamed was dropped in silence

**Found by** an independent test of the fixes to sources, run by a model.

**How it showed.** Once a schema had `energy` for `kwh`, rows had NULL, also over stored values.

**Cause.** [A guess for all formats](sound_records_stop_a_source.md) had been removed, and only change events were still compared.

**Fix.** A partition saves with its offset the last schema id for each record name. A record with another id has both schemas compared, against the table as it is then. If a column has lost its field, and a new field has no column, the source stops just before it. A field's alias that names a column fills it, so such a rename stops nothing. `ACCEPT` covers the schema, not some offsets, since old and new producers may take turns in any partition for days.

| other way | why not |
|---|---|
| The rough sets of change events | Records of different names would be compared, and each partition would stop by itself. |
| Compare with every schema seen | A field that is dropped, and another that comes a year later, would stop the source. |
| Ask the registry for the subject's earlier versions | A login need not have that right, and the topic may never have had them. |
| Stop only if both fields have one type | A rename that changes the type too would be lost. |

**Cost.** Eight ids with each offset, and a set with each source, in format 5. A schema that drops one field and adds an unrelated one needs one `ACCEPT`. A reader asks all nodes once for each schema that begins a partition, if that has both a spare field and an unfilled column.

**Limit.** There must be an earlier version that the source has read since format 5. Across partitions it must be saved by then. Without one, the records are those of a producer that never had the field.

**Test.** `tests/kafka/versions.rs`. All three were seen to fail without the fix.
