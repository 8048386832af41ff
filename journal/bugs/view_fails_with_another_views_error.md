# A view failed with another view's error

**Found by.** An independent test of views, run by a model.

**How it showed.** Two views shared an aggregate without `GROUP BY`. One used none of its results, and gave the error of the
other's `WHERE`. Once that view was dropped, deleting the row no longer healed it.

**Cause.** A step that reads no result of an aggregate still raises the errors of its keys. Those are kept with every count of rows,
beside the errors of that count's filter.

**Fix.** An aggregate without keys has no such errors, so none are raised. With keys, a view always reads its own count.

**Cost.** A view that has such an error at the upgrade keeps it until it is filled again.

**Test.** `a_view_that_reads_no_result_of_a_shared_total_has_none_of_its_errors`.
