# N470: one large group makes a distinct count hold every group on the broker

Found by a model, as a tester, from another's lead.

- **Symptom.** `SELECT k, count(DISTINCT v) … GROUP BY 1 ORDER BY 2 DESC LIMIT 3` failed with `53200` on a broker heap of 768 MB, if 40% of 8M rows had one key and the other keys were unique. With 8M even groups it passed.
- **Cause.** A large group is divided by value, and the broker adds the counts. It collected all groups to do so, though only those of the divided buckets have several rows.
- **Fix.** `CountAddingCursor` passes on the groups of whole buckets as they arrive. At most a third of the buckets are divided, and usually one of 512.
- **Rejected:** not dividing when the groups are many. One node would then hold the large group's whole set, which does not spill.
- **Test:** `GroupingUnderFaultsTest.smallGroupsBesideALargeOneNeedNoBrokerMemory`, seen failing. The tester's ten queries equal DuckDB's answers.
- **Cost:** the broker hashes each group's key, and still receives every group. Not timed.
