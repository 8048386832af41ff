# A later backup shares a damaged file

**Found by.** An independent test of backups, run by a model.

**How it shows.** One bit changes in an earlier file. The next backup exits 0, and cannot be restored.

**Cause.** A file was shared if its size was right.

**Fix.** It is shared only after it has been read and has matched its checksum. A store's own checksums were not used, since a folder has none, and they say what was written and not what can be read.

**Test.** `a_later_backup_is_whole_whichever_file_of_the_earlier_one_is_damaged`. It was run only with the fix.

**Cost.** Each later backup reads all of the one before from its destination, which a store may charge for. It still writes only what has changed.
