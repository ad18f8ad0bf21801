# K23, K30: statements that ran out of memory, or took quadratic time

**Found by** models, as testers.

| Symptom on 1 GiB heaps | Cause | Fix |
|---|---|---|
| `unnest` or `LATERAL` over a million rows failed with `53200`. | Each outer value ran a query, whose result stayed cached. | `LateralRewrite` applies an item without `FROM` to the left rows. For the other forms, a full cache no longer keeps small results. |
| `LATERAL … LIMIT` for 100,000 keys exceeded 10 s. | Each key scanned the table. | An item that is correlated by equalities becomes a join, and its limit a `row_number` per key. |
| `EXISTS` with `IS NOT DISTINCT FROM` was quadratic. | Only `=` counted as a key. A `generate_series` of constants also counted as a broker call per row, which prevents the join. | `Decorrelation` uses the two equalities of `NullSafeKeys`. |
| `IN` with millions of values below `OR`, or as a grouping key, failed with `53200`. | Its values were a list on the broker. | From an estimated 500,000 values, it is a left join, with the counts that decide between false and NULL. `SubqueryKeys` binds such a grouping key once for all its uses. |
| A join to a table of 60 MB failed with `53200`. | A stage could take a quarter of the statement's memory, but a join table needs five times its size while it is encoded. | All stages together take a sixth. A larger input is joined by hashing, which spills. |

A join is slower than a few pruned lookups in a large table. So a keyed `LATERAL` stays a query per key if its input has over 20,000 rows per left row, after the
conjuncts of `WHERE` on the left input. That ratio is an estimate and was not tuned. A `generate_series` counts as a few rows however long it is.

**Found in the fix,** by a model as a tester, who saw no wrong answer in 6,950 generated statements:

- Below an outer `LIMIT 10`, the join computed every key, and an `array_agg` of a large key without a left row failed with `53200`. The estimate now applies that limit to a left join that no later condition filters, and such aggregates stay a query per key.
- A batch of 4,096 series of timestamps exceeded the memory. An evenly spaced series is now computed on demand, like one of integers.

**Tests.** `LargeSubqueryTest`, `SqlFeatureDifferentialTest.lateralFormsMatch` and `membershipInManyValuesMatches`, and `lateral-and-recursive.sql`.
The first and third symptom had expected failures, and the second and fifth were reproduced on the earlier build.

**Cost.** A join input of between a sixth and a quarter of a statement's memory no longer runs ahead or filters the other input. The rows of a keyed `LATERAL` no longer come in the order of
its left input, which SQL does not promise. Neither was measured.

**Open.** An `IN` remains a list where no join can precede it, as in `HAVING`, or if two runs of its subquery could differ. That was not attempted.
The expected failure is `LargeSubqueryTest.testsMembershipInMillionsOfValuesAfterGrouping`.
