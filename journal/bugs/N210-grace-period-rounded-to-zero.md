# N210: a fractional grace period became 0

**Found by** a model, as a tester. `ALTER SYSTEM SET skipline.grace_period = 0.4` was accepted as 0, which keeps no
removed rows.

**Cause.** The check for a missing unit ran after the value was rounded to milliseconds.

**Fix.** A nonzero value that rounds to 0 fails with `22023`.

**Test.** `SessionTest.refusesGracePeriodThatRoundsToZero` failed without the fix.

**Cost.** None.
