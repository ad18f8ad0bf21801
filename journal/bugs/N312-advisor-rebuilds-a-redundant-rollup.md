# N312: the advisor built and dropped one rollup without end

**Found by** a model, as a tester, in `bench faults --seed 3 --extended --catalog-members 5 --storage-nodes 18`, which sets `learning_threshold` to 10 ms.

**How it showed.** After the last query, the advisor chose a rollup of four days, built it, dropped it as redundant, and chose it again, about once a second. It dropped 173 in the
three and a half minutes until the run was stopped. No answer was wrong. In the [final record](../fault-testing.md#the-final-record-of-020), the cycle repeated three times under traffic at seed 47 and then stopped.

**Cause.** The choice appraises a rollup by the rows that a sample predicts, and the test for redundancy by the rows that it has. One with far more rows than predicted saves nothing
beside a wider rollup. Its drop also removed the only record of its size, so the next search made the same prediction. This needs no low threshold.

**Fix.** Before a drop, `RollupSelector` appraises the rollup as the next search would, at half the prices. One that would be chosen again stays.

**Not chosen.** A list of dropped rollups would be lost with the leader, and would need rules for when the wider rollup goes or the queries change.

**Test.** `SelectorTest.rollupThatIsLargerThanPredictedIsNotDroppedAndChosenAgain` failed without the fix, at the default threshold. The run with 18 nodes was not repeated, so
that it had this cause is inferred from the code.

**Cost.** Such a rollup keeps its space until its queries fade, or a candidate displaces it. It is the first to be displaced, since it saves nothing.

**Remaining.** The row of N312 also named [the unseen load](../admission.md) of `skipline.distribution = always`, which has another cause.
