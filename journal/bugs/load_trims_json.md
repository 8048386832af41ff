# `load` trimmed a `json` value

A `json` keeps its text, but one from a CSV file lost the blanks around it. No release had the bug.

`load` trimmed the field of every column that is not text. It now leaves `json` as it is, which `json_keeps_its_blanks_through_csv` checks.
