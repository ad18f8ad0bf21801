# N212: another load's expired rows made a load incomplete

**Found by** a model, as a tester, who saw `system.loads.incomplete` true unexpectedly. This trigger was derived from the
code, and may not be the tester's: the stray rows of two loads were merged and expired, and a longer retention then covered
those of only one load. Both were listed.

**Cause.** The catalog takes a load's last expired day from its part, which the loads shared; see [N3](N3-reload-after-retention.md).

**Fix.** Retention writes the expired stray rows of each load to a part of its own. No command or format changes.

**Test.** `RemovalLineageTest.expiredStrayRowsOfAnotherLoadDoNotMakeLoadIncomplete` failed without the fix.

**Cost.** One more copy per load whose stray rows expire.

**Remaining.** If stray rows of over 32 loads expire at once, they still share a part, since each copy reads the whole
source part. Such a load can be listed without need. Resending it changes no result.

**Expected failure** for the open part: `RemovalLineageTest.expiredStrayRowsOfManyLoadsMakeOnlyTheirOwnLoadIncomplete`.
