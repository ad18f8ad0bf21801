# K31: valid statements were refused

**Found by** models, as testers, mostly with the regression suites of other databases.

## A cursor's idle time counted toward `statement_timeout`

A cursor or portal is one running statement, whose timer started at `DECLARE`. The timer now stops when the result is suspended, and starts anew with the next fetch.
A group's `max_statement_timeout` still covers the whole life of the cursor, since it bounds what a member can hold. After the first suspension, requests to
storage nodes carry only that deadline. A request that was sent before it keeps the first one.

**Test.** `SessionSemanticsTest.statementTimeoutAppliesToEachFetch`. The case `cursor-idle-time-counts-toward-timeout-a` failed before.
