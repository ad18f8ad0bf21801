# R4: with 30 huge statements at once, a timeout took up to 4.6 s

**Found by** a model, in [a measurement](../broker-memory.md#measurements) at load averages of 35 to 380.

**Not reproduced.** `CancellationTest.largeStatementEndsSoonAfterItsTimeout` ran with `-Dcancellation.clientCount=30` on four
cores of a busy machine. For all 48 statements, every client ended within 0.7 s after a timeout of 2.5 s, and within 2 s
after one of 1 s; those were the limits tried, in one run each. Nothing was changed for this bug.
