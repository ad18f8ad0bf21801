# N151: an index kept rows that had expired

**Found by** a model, as a tester. A query through the index returned rows that a scan did not.

**Cause.** Retention planned the division of a stray part before a backfill had indexed it, and committed afterwards. The load
still had rows on that day, so the check of coverage by load passed. `DISCARD LOST FILES` had the same race.

**Fix.** The catalog refuses such a commit unless it removes every projection part with the loads of its removed base parts.
Retention and `DISCARD LOST FILES` then plan again. Entries of rules version 1 replay without the check. Postponing retention while an
index builds was considered, but would not cover `DISCARD LOST FILES`.

**Test.** `CatalogStateTest.partialRemovalFailsIfBackfillIndexedItsRows`, seen failing for both kinds of commit.

**Cost.** `DISCARD LOST FILES` derives a part's projections again even if only its manifest was lost.
