# B3: joins and a top-N within the limits were refused

**Found by** a model, as a tester. A join of two small dimensions was refused as too large, a join collected its large
input until `53200`, and `ORDER BY round(avg(x), 1) LIMIT 3` sent every group to the broker.

**Cause.** Joins needed one input in the broker's memory, and operators above a grouping ran only there.

**Fix.** With [the exchange](../exchange.md) and [spilling](../spilling-operators.md), a stage that proves large is
abandoned, and those operators run on the storage nodes. No further change was needed.

**Tests.** `RetainedMemoryTest.joinsTwoSmallTablesThatAConditionCompares`, `joinAbandonsAnInputThatProvesLarge` and
`topGroupsByAnExpressionStayOnStorageNodes`, written after the fix. The cases `join_of_two_small_dimensions_refused`,
`join_fails_while_trying_the_large_input` and `top_groups_by_expression_held_on_broker` pass.
