# Exact sums

## The problem

A view must be a pure function of the pins. Its sums are added up by several readers, merged in
whatever order parcels arrive, computed again when an attempt is retried, and reduced when a row is
deleted or a substation moves. Floating-point addition survives none of that. The same 4,096 readings,
added in 100 random orders, gave 39 different sums. And {1e16, 1} less 1e16 is 0 by subtraction, a
fault that StarRocks shipped, by a report that we did not reproduce.

Halvard's views add up about ten different float expressions of every row, so exactness has to cost
about a nanosecond or two for each.

## Options

Times are for one value, the best of 300 passes over 4,096 values with three decimals going to 300
groups, in a release build on a busy 32-core machine.

| option | cost | verdict |
|---|---|---|
| Add doubles | 0.8 ns | Depends on order |
| Compensated (Kahan) addition | not built | A smaller error that still depends on order |
| A big integer for every sum | 107 ns, with the system allocator | Exact, and far too slow |
| An array that spans every exponent | not built | About 2,100 bits a sum, in a million stored groups an epoch |
| 128-bit fixed point alone | as below | Independent of order, but drops small values and overflows on large ones |
| **128-bit fixed point, and a big integer for what does not fit** | 2.0 ns to convert, 1.1 ns for each sum that uses it | Chosen |

## What was chosen

The fixed part counts units of 2^-76. That holds, exactly, every double from 6e-8 to 1e15, and totals
up to 2e15. A value outside that range goes to a big integer in units of 2^-1074, and so does a fixed
part that overflows. NaN and the two infinities are counted beside it. Those live in a side table that
is nearly always empty. The two parts are added, and rounded once, when the result is read.

How a total is split between the two parts can depend on order. The total cannot.

- **A value is converted once a batch,** however many groupings add it up.
- **The hot loop has no branch for overflow.** At first it wrapped and set a flag, and a flagged pass was
  undone and redone with care. Now it adds two lanes that cannot overflow ([readers.md](readers.md)).
- **Stored sums drop the zero bytes at both ends,** so the scale costs no space.
- **Integers and decimals use the same two parts.** A total that leaves its type's range is an error
  of the view, and stops being one when the row goes.
- **Variance keeps three sums:** the values, their rounded squares, and what the rounding took
  (Dekker's product), scaled by 2^53 so that it fits the same fixed point. `n Σx² − (Σx)²` is then
  exact, and seven copies of 230.1 have a variance of exactly 0. Finishing takes 270 ns in big
  integers, so it is done only for groups that are read or that feed another operator.

The test's oracle is the hardware: one addition is correctly rounded, so for any two doubles the exact
sum must round to `a + b`, and adding `-a` must give `b` back.

## Wrong guesses

- **Converting by shifts was the cost to remove.** A table lookup and a multiplication, without
  branches, took it from 2.4 to 2.0 ns, where we expected half. Lanes later replaced it. The
  profile showed that cache misses on the groups matter more than the arithmetic.

## Limits

- Values beyond the fixed range, including squares of values above 3e7, cost about 100 ns each.
- `avg` is the rounded sum divided by the count, so it is rounded twice, though always alike.
- A square below the smallest normal double is rounded.
- PostgreSQL's `sum` is -0 if all its values are, so those are counted in the side table. Cutting a value
  into lanes already compares it with what the lanes hold, and now does so by bits, which finds them for free.
- PostgreSQL adds doubles in the order in which it meets them, so its last digits can differ.

## From other engines

**Materialize** (`src/compute/src/render/reduce.rs`, commit 0220d3e) maps a float to an `i128` at a
scale of 2^24, and counts NaNs and infinities apart. We took that shape. At that scale 1e-8 adds
nothing, which is why ours is finer and has a fallback. Its decimal accumulator asserts that it has
not overflowed; ours turns that into an error of one view.
