# `load` took JSON's `null` for SQL's

Exporting a `jsonb` that is `null` to CSV or JSON Lines, and loading the file, gave NULL without an error. It was found before any release had the type.

`load` reads `null`, `NA` and the like as NULL in each column that is not text. `jsonb` was the first such type of which `null` is a value.
In a column of documents, only an empty field now means NULL. `a_null_document_is_exported_and_loaded_as_one` checks both formats.
