# N94: a transaction's isolation level followed the session's default

Found by a model, as a tester. `RESET ALL`, or a new default, after `BEGIN` silently ended `REPEATABLE READ`. A user's default of
that level made `skipline load` fail.

- **Cause.** Without an explicit level, each statement read the default again, and `RESET ALL` removed an explicit one.
- **Fix.** `BEGIN` fixes the level, `RESET ALL` keeps it, and `load` asks for `READ COMMITTED`.
- **Tests.** `SessionStateTest.blockKeepsItsIsolationLevel` and `loadCommandIgnoresDefaultIsolationLevel`. Only the tester's scripts
  were seen to fail without the fix.
- **Cost.** None.
