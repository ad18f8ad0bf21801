# D6: a node replayed a restored copy's changes into production

**Found by** a model, as a tester. A storage node that had visited a restored copy of the catalog brought that copy's `DROP TABLE` back.

**Cause.** The copy had the same cluster ID, so its markers were simply the newest.

**Fix.** Each restore begins an incarnation. A node moves only to a descendant of its own, and refuses the calls and markers of any other.
See [the protocol's design](../catalog-protocol.md).

**Tests.** `CatalogRestoreTest.trialRestoreDoesNotReachTheOriginalCatalog`. `CatalogSimulationTest` fails with the old rule
`SHARED_INCARNATION`. There is no case script.

**Cost.** Such a node can return to the original only with an empty directory.
