# A default, a check and a power answered unlike PostgreSQL

**Found by.** An independent test of SQL, run by a model.

**How it showed.** A quoted default stayed rounded after its column was widened. A `CHECK` could not name its table. One `power` had a trailing zero more.

**Cause.** The default was stored in its column's type. A check was bound without a table. PostgreSQL chooses the scale from a rough logarithm.

**Fix.** A quoted default is stored without its column's limits, and a check without its table's name.

From format 5, a new kernel estimates a power's size as PostgreSQL does: it rounds the logarithm to about nine digits, and the product again.

**Wrong guess.** That the digits would then agree everywhere. `power(100000000.0100000000, 1.5)` lies just below a tie. Ours is the nearest, and PostgreSQL's last digit is one higher, from its own rounding. We left that.

**Cost.** Defaults that are already stored stay as they are, and views of 0.3.0 keep the old scale.

**Test.** `a_quoted_default_is_rounded_only_by_its_columns_present_type` and `a_check_may_name_its_table`.
`generated_powers_near_a_power_of_ten_have_postgres_scales` compares 4,224 powers. All three were seen to fail without their fixes, the last when it still compared all digits.
It now compares scales and only the first digits, so `numbers.slt` has the finder's case with all of them.
