# Two more totals overflowed for a key without a match

**Found by.** Models, as leads from [the fix for wide decimals](decimal_total_fails_for_dropped_key.md).

| how it showed | cause | fix |
|---|---|---|
| Two `numeric`s of 9e4095 under an unknown key failed a view with an outer join or `IN`. | The sum below the join was held to 4,096 digits. | It passes the join as text, which is not. |
| `(SELECT sum(z) FROM g WHERE g.k = d.k)` failed a view for two `numeric(38)`s of a key that `d` lacks. | A subquery that only equates keys is computed for all of them. | With such a sum it is first joined to the keys that are asked for. |

**See also** [a correlated total of doubles, or of numerics without a scale](subquerys_total_fails_for_unasked_key.md).
A subquery in `FROM` that groups by the key fails in its query too.

**Cost.** Such views keep a second aggregate, and the second kind the asked keys. That was not measured. They count as changed at an upgrade.

**Test.** `a_total_of_wide_decimals_or_intervals_overflows_only_while_its_group_is_joined` and
`a_subquerys_total_of_wide_decimals_overflows_only_while_a_row_asks_for_it`.
