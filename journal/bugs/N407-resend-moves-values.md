# N407: the resend of an incomplete load destroyed values after a change of columns

**Found by** a model, as a tester, on processes.

**How it showed.** A load lacked a day. After `RENAME COLUMN`, or `DROP COLUMN` and `ADD COLUMN`, the same command succeeded, and the load's intact rows had NULLs or shifted values. No removal held the old ones.

**Cause.** The digest covers the bytes, the options and a column list, but not the column that each field went to. A resend releases the old parts at once, since it was taken to have the same rows.

**Fix.** A load stores a digest of its mapping from fields to column IDs. If a column was renamed, dropped, restored or widened since, a resend needs the same digest, or fails with 55000.
Each such change takes a column ID, so it shows for loads of earlier releases too. Those have no digest and are refused. An added column alone takes no field from another.

**Not chosen.** Keeping the old rows as a removal: the resend would still succeed with wrong values. Refusing after every change: a widened column would block the repair of a lost file.
Putting the mapping into the load's digest: the retry of a complete load would be refused, and that of a dropped one accepted.

**Test.** `RevivalTest.resendOfAnIncompleteLoadKeepsEachValueInItsColumn`.

**Cost.** 32 bytes per load.
