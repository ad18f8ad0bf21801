# K22: lookups were admitted as statements with large state

**Found by** a model, as a tester. On 30 storage nodes, care-and-fraud traffic at 400 queries/s had 8% failures with the cores 56% busy.

**Cause.** Two rules charged a statement an eighteenth of the cluster's query memory, so that six filled a broker's window:

- Every gather took that permit before its first stage. The planner distributes a plan from an estimated 16 MiB, with default selectivities,
  and a merge of partial aggregates from 48 MiB. Neither is large for 30 nodes, and the first is often wrong.
- A scan took it if a grouping with the same keys and aggregates had been wide, whatever its filter. A lookup of an unknown shape is
  expected to read all its rows.

Both were found by reading. Which of them refused which template in that run is not known.

**Fix.** A statement needs the permit once its outputs on the nodes, plus those that its next scan is known to return, reach 16 MiB and
1/256 of the query memory. `StagePermit` checks before each stage. `ResultSizeModel` counts rows that pass every filter for a new shape, and
afterwards takes the smaller of the shape's last two results, so one heavy key does not make later lookups large. Until it has the permit,
a statement's scans are admitted by CPU and disk time like any other.

| Option | Verdict |
|---|---|
| Better row estimates | They stay wrong for expressions and for absent keys. |
| Measured bytes alone | Under overload every large join would run its first scan, and then wait with its outputs spilled. |
| Put medium state in the class of join tables | Rejected: long joins would hold its 16 permits, and lookups with a join table would wait. |
| **Certain, learned and measured bytes** | Chosen. |

A statement that is demoted after its first scan is refused under overload like a new one. As a continuation it would never be refused,
and the queue would grow without bound. It holds no permit while it waits, and its outputs spill or are revoked, so nothing waits for it.

**Cost.** A burst of large statements with filters, of a shape that has not run, starts its first scans within the window for CPU time
instead of six at a time. The nodes' budgets still bound the memory. The share of 1/256 was not measured at scale.

**Tests.** `StageAdmissionTest` fills the window, and checks which statements wait, and before or after which scan. The tests of
`integration/memory` pass unchanged.

**Measurement.** Three storage nodes of 1 GiB with 5.6 million call records, all on four cores of a busy machine. One user runs six long joins, and
three times a window query whose filter, an expression, keeps about 700 rows. The second build also has the fixes of K20 and K21.

| Build | Beside the joins |
|---|---|
| b457c9a | All three reached their timeout of 4 s, with a `queued_ms` of up to 3,993 |
| With this change | 0.17, 0.15 and 0.09 s, with a `queued_ms` of 0 |

The care mix itself had no error at this size on b457c9a, at 10 queries/s without the joins. It has not been repeated on 30 nodes.
