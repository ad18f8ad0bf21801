# V28: the console repeated statements, misreported Stop, and drew lines through gaps

Found by a model, as a tester in a browser. There is no case. The tests are in `ConsoleTest`, and each failed before.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A double click on Run, or a held Ctrl+Enter, ran an `INSERT` again. | The button is disabled only while a statement runs. | Later clicks of a multiple click, and repeated key events, submit nothing. | `repeatedInputEventsRunStatementOnce` |
| Stop said "Stopped" for a change that committed. | Stop closes the connection, so the outcome is unknown. | Only a query is "Stopped". For any other statement that ends without the broker's own error, also by a network failure, the console says that it may have committed. | `stopDoesNotClaimThatChangeWasUndone` |
| A line crossed buckets without rows. | The gap's null covered one bucket if another series had the rest. Sparse buckets counted as irregular, and a numeric axis had no step. | The null extends over the gap. Distances that are all multiples of the shortest are regular, on either kind of axis. | `chartLineEndsAtBucketsWithoutRows`, which reads the canvas |

- **Also.** One run of the tests logged a blocked image of Ace's hidden fold widget. The style sheet now gives that widget no image.
- **Not chosen.** Stop could cancel the statement and await its reply. That needs a second request, which can miss the statement or wait for admission, so the unknown outcome would remain.
- **Cost.** Sparse whole numbers or seconds with two adjacent values are drawn as points.
