# Long rows, and lists written as `'{...}'`, passed the memory cap

**Found by.** Trying the leads about memory one by one.

| work, at 256 MiB | peak, MiB | cause | fix |
|---|---|---|---|
| 20 rows of 30 MB into a view, on three nodes | 584; with rows of 16 MB, 244 | An epoch cannot refuse a saved row, and a node holds about 15 copies. | Its writer gets `53200` for a row of over 1/24 of the cap. |
| Eight lists of 60,000 values at once | 505 | Planning is reserved for by tokens, and such a list is one. | Its values count as a parameter's are, with the same ceiling. |

Deleting many long rows no longer passes the cap: 60 MB of 100 kB values under `min` and `max` peaked at 204 MiB, from 277, and twice that gets `53200`.

**Cost.** A row of 64 MiB needs 1.5 GiB. A prepared statement with such a list keeps its reservation, as one with a long `IN` does. A restore does not test its rows.

**Test.** `a_row_that_is_too_long_for_the_node_is_refused` and `long_lists_of_keys_take_turns_within_the_cap`.
