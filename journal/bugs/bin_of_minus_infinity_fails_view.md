# `-infinity` failed a view of shifted buckets

A view that grouped by `date_bin('15 min', ts, '2000-01-01 00:07')` failed with `22008` on a row at `-infinity`. Its query did not. No release had the bug.

The view refuses a bucket that begins before the first timestamp, and took `-infinity` for one. It now asks that only of finite times.
`crates/tidemark/tests/generated/scripts/times.sql` checks it.
