# N212: another load's expired rows made a load incomplete

**Found by** a model, as a tester, who saw `system.loads.incomplete` true unexpectedly. This trigger was derived from the
code, and may not be the tester's: the stray rows of two loads were merged and expired, and a longer retention then covered
those of only one load. Both were listed.

**Cause.** The catalog takes a load's last expired day from its part, which the loads shared; see [N3](N3-reload-after-retention.md).

**Fix.** Retention reads the last time of each load in the expired stray rows, and its commit carries them as `Commit.retainedRows`, from feature level 6.

**Replaced.** The first fix wrote each load's rows to a part of its own. Each copy read the whole source, so it stopped at 32 loads.

**Tests.** `RemovalLineageTest.expiredStrayRowsOfAnotherLoadDoNotMakeLoadIncomplete` and `expiredStrayRowsOfManyLoadsMakeOnlyTheirOwnLoadIncomplete` failed before.

**Cost.** One scan of two columns of the expired stray rows. Before `finalize-upgrade`, loads share their part's last day.
