# R2: a query failed when a node was lost after its first row

**Found by** CI: `StageRecoveryTest.dividedWindowNumbersEachRowOnceDespiteAKill` failed with "a storage node lost an
intermediate result that cannot be computed again identically, after some rows were returned".

**Cause.** The broker read a result of over 32 MiB one output at a time. Replacing a lost output could restart the
whole last stage, if an input depended on row order or a skewed bucket was divided. An output that exceeded the
broker's memory was also streamed from its node, and a loss in its middle was not retried at all.

**Fix.** A stage reports whether a loss can restart it (`Stage.mayRestart`). If so, `GatherCursor` copies all outputs
before it returns a row. `FetchedOutputs` spills what exceeds 32 MiB to the broker's disk. Identical recomputation was
not attempted: it needs a total order of rows in every operator, floating-point sums included.

**Also found.** `smallExchangeConnectsFewPairsOfManyNodes` failed once on a busy machine with 19 consumers for 16. The
scheduler chose the consumers anew from the healthy nodes for each task, so a pause of 70 ms could add one. It now chooses once.

**Tests.** The test that failed is unchanged. `lossOfNondeterministicOutputAfterTheFirstRowChangesNoRow` is the scenario
for which `failsIfReturnedRowsCannotBeComputedAgainIdentically` expected the error; that test now leaves the broker
neither memory nor disk. `killWhileReadingAnOutputThatExceedsMemoryLosesNoRow` covers the single large output.

**Cost.** The first row of such a result waits for the copy, which takes broker disk. Not measured.

**Results that exceed the broker.** A result of over half of the broker's free spill quota was still streamed from one copy.
`ReplicatedOutputs` now has two more storage nodes copy each output first, in other zones if there are any, with an identity
fragment, so no message changed. After a loss, the broker reads the next replica and skips the rows that it has returned.
The tests are `ResultFailoverTest.resultThatExceedsSpillQuotaSurvivesKills`, which was expected to fail, and
`StageRecoveryTest.nondeterministicResultThatExceedsTheBrokerSurvivesTwoKills`. `failsIfReturnedRowsCannotBeComputedAgainIdentically`
now also leaves no node for a replica.

Such a result takes three times its size of the storage nodes' spill quotas, and its first row waits for the copies. That was not
measured. If the nodes lack the space too, it is streamed from one copy as before, and a loss can fail it with `58000`.

`failsIfReturnedRowsCannotBeComputedAgainIdentically` marks that as an expected failure, and still checks the error. No further fix was tried:
without space for a copy, what remains is identical recomputation, or refusing queries that succeed when no node fails.
