# N156: concurrent restores doubled index and view rows

**Found by** a model, as a tester.

**Cause.** A removal by retention held an index part of the loads A and B, and B was dropped later. Its restore derived a new
part for A alone. If B was restored meanwhile, the catalog revived the shared part as well, and compared new parts only with live ones.

**Fix.** The catalog refuses a restore whose new parts share a projection, day and load with the parts that it revives. The
broker then plans again. Entries of rules version 1 replay without the check.

**Test.** `CatalogStateTest.restoreFailsIfAnotherRestoreRevivedItsIndexRows`, seen failing.

**Cost.** Another attempt when restores race.
