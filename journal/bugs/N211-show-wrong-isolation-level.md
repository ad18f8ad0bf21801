# N211: SHOW reported the wrong isolation level

**Found by** a model, as a tester. An implicit transaction took a snapshot under the default `REPEATABLE READ`. After a
change of that default or `RESET ALL`, `SHOW transaction_isolation` gave `read committed`, while queries still read the snapshot.

**Cause.** The setting followed the default unless `BEGIN` had fixed it.

**Fix.** `Transaction.getSettings` reports the level at which statements read. That is also `read committed` after a
change in an implicit transaction.

**Test.** `SessionTest.showsRepeatableReadWhileImplicitTransactionHoldsSnapshot` failed without the fix.

**Cost.** None.
