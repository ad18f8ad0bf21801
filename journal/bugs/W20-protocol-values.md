# W20: repeated parameters, HTTP strings and the version of SHOW

Found by a model, as a tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One prepared statement gave different answers before and after Describe. | Without Describe, an untyped value acted as a literal, and took a type in each use. | Bind infers the types if a parameter is written twice, or is the operand of BETWEEN or CASE. | `RequestOutcomeTest.repeatedParameterHasOneType` |
| Over HTTP, an unpaired surrogate matched `?`, and a zero byte reached the history. | JSON escapes were not validated. | `22021` for the text, the parameters and the settings. | `HttpApiTest.refusesStringsThatAreNotText` |
| Over HTTP, SHOW reported load version 0. | It reads no snapshot. | It reports the current version. | `HttpApiTest.showReportsNoOlderLoadVersion` |

Inferring the types of all statements was rejected: it would refuse `SELECT date_trunc($1, t) ... GROUP BY date_trunc($2, t)`, which runs with literals. HTTP parameters stay literals, as documented.

The cost is one more catalog read for such a prepared statement, and for SHOW over HTTP.

**Regression.** Inferring the types refused statements that bind only with their values, such as SQLAlchemy's index reflection
(`CatalogClientTest`). Those kept their values as literals, so a repeated parameter could still have two types there.
Such a statement is now bound with its values, and each value takes the type of its first coercion, at the cost of two more binding passes.
The values stay literals only if the statement does not bind with those types.
The test is `SessionSemanticsTest.repeatedParameterHasOneTypeIfInferenceFails`, which was an expected failure without the fix.
