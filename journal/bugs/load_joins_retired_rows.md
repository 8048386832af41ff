# After `--again`, a joined file doubled what its path had held

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** A path held Monday, and then Tuesday, which was loaded with `--again`. A file of Tuesday and Monday added Monday again.

**Cause.** `--again` was taken to mean that the path's earlier rows had been deleted, for any file that
[went on from the new ones](load_doubles_rows_after_again.md).

**Fix.** Such a file is refused if it has the earlier load's rows behind its beginning. That load is forgotten only on evidence:
the file of the `--again` shared rows with it, and the table was empty.

**Wrong guesses.** Shared rows alone are no evidence. Half a file can be deleted and loaded again, and then grow back.

**Cost.** A file that was cut, and grows back the rows that a `DELETE ... WHERE` took, needs another `DELETE` and `--again`.

**Test.** `what_a_path_held_before_is_remembered_unless_it_is_known_to_be_deleted` in `tidemark/tests/commands/files/counting.rs`.
