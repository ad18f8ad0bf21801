# D23: a canceled DROP TABLE still committed

Found by a model, as a tester.

- **Symptom.** While the catalog had no quorum, `DROP TABLE` was canceled, timed out or lost its client. When the catalog returned, the table was dropped. A query's timeout waited as long.
- **Cause.** The statement's catalog read ignored its cancellation, and DDL never checked it afterwards.
- **Fix.** The read runs on a thread of its own, since other statements share it, and the statement stops waiting when it is canceled. DDL, restores and every commit of parts check the cancellation immediately before they submit. A change that is already submitted is not canceled: it reports its real outcome, or `40003`.
- **Test.** `SessionSafetyTest.timeoutEndsDropThatWaitsForTheCatalog`.
- **Cost.** One virtual thread per statement; not measured.
