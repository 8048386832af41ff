# Long rows, and lists written as `'{...}'`, pass the memory cap

**Found by.** Trying the leads about memory one by one. Both are open.

| work, at 256 MiB | peak, MiB | cause | fix, not made |
|---|---|---|---|
| 20 rows of 30 MB into a view, on three nodes | 584; with rows of 16 MB, 244 | An epoch cannot refuse a saved row, and a node holds about 15 copies. | Give its writer `53200` for a row of over 1/24 of the cap. |
| Eight lists of 60,000 values at once | 505 | Planning is reserved for by tokens, and such a list is one. | Count its values as a parameter's are, with the same ceiling. |

Deleting many long rows no longer passes the cap: 60 MB of 100 kB values under `min` and `max` peaked at 204 MiB, from 277, and twice that gets `53200`.

**Test.** `long_rows_pass_the_cap.py` and `written_lists_pass_the_cap.py` in `scripts/bugs/open/`.
