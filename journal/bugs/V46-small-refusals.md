# V46: five small refusals and wrong errors

**Found by** models, as testers, without cases.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `load` failed with `42501` for a role with `INSERT` on some columns. | It sends no column list, so it needed all columns. | Its `COPY` takes the granted columns as its list. | `NamespaceClientTest.loadCommandFillsTheGrantedColumns` |
| `CREATE USER` needed a password. | A check in the parser | Removed. The user cannot log in until it has one. | The same |
| A canceled `CREATE MATERIALIZED VIEW` could give `0A000`. | Any failure of its second binding was reported as an unused column. | Only errors of the text are. | `SessionSemanticsTest.viewThatExceedsALimitOfBindingReportsThatLimit`, which uses a limit since a cancellation cannot be timed |
| `CREATE INDEX` failed with `XX000` on a table with a long name. | The generated name ended in half of a surrogate pair. | `TextTruncation` replaces `Ascii.truncate` in all seven uses in the nodes. | `NamespaceClientTest.indexNameEndsAtAWholeCharacter` |
| A `55000` advised restoring a removal that an erasure had purged. | The two messages of `OverwriteRules` did not allow for a purge. | They add "if system.removals still lists it". | None; only the wording changed |

The first, third and fourth were reproduced on the earlier build, and the second had an expected failure.

**Cost.** None.
