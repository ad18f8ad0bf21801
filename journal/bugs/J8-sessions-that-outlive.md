# J8: statements and sessions that outlived their client, user or broker

Found by a model, reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An HTTP query ran on after its client left. | The server saw a disconnect only when it wrote. | See [the HTTP server](../http-server.md). | `HttpApiTest.stopsAStatementWhenItsClientDisconnects` |
| Connections and running statements outlived `DROP USER`. | Only a new statement checked its user. | Each broker checks its sessions once a second, and ends those of dropped users 5 s later with `28000`. The delay lets an active client read that error before the socket closes. | `SessionSafetyTest.droppedUserCannotFinishCopyAndIsDisconnected` |
| A crash left running statements out of the query log. | A line was written at a statement's end. | Each sync also stores the running statements, and the next process logs them with `57P02`. | `QueryLogTest.nextProcessLogsStatementsThatRanAtCrash` |

A line at each statement's start was rejected, because programs count the log's lines. The cost is one more synced file per second on a busy broker. A statement that ends just before a crash may be logged twice, with one `query_id`.
