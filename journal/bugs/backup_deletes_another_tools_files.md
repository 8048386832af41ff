# `backup --keep` deleted another program's files

**Found by.** An independent test of backups, run by a model.

**How it shows.** A place has a foreign `manifest.json`. That and the Parquet files under `tables/` are deleted.

**Cause.** Since the fix for damaged manifests, any unreadable one counted as a backup of ours.

**Fix.** Without a sound backup, a place is used only if each damaged manifest still names this cluster. Nothing is deleted before that is known.

**Test.** `a_place_with_another_programs_manifest_is_left_as_it_is` (`tidemark/tests/keeping/increments.rs`). Only the script of the finder was run without the fix.

**Cost.** A place whose only manifest is wholly lost is refused.
