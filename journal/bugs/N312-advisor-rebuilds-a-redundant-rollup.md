# N312: the advisor builds and drops one rollup without end

**Open. Found by** a model, as a tester, in `bench faults --seed 3 --extended --catalog-members 5 --storage-nodes 18`, which sets `learning_threshold` to 10 ms.

After the last query, the advisor chose a rollup of four days, built it, dropped it as redundant, and chose it again, about once a second. It dropped 173 in the
three and a half minutes until the run was stopped. No answer was wrong. The harness's final waits for placement and garbage collection had not ended by then, presumably because of the new files.

Presumably `RollupSelector` finds a saving for a candidate that `findRedundant` denies once it is built. That was not examined, and neither was whether it occurs at the default threshold.

In the [final record](../fault-testing.md#the-final-record-of-020), the cycle repeated three times under traffic at seed 47 and then stopped. It did not occur on the idle cluster there or at seed 46.
