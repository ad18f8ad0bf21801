# D4: former and empty holders counted toward a restore

**Found by** a model, as a tester. Restores lost acknowledged loads and then deleted their files. One stream of a load was also
acknowledged before the load's marker.

**Cause.** The holder set was computed from the restored state, any answer counted, and a stream learned of the commit from a read of an unmarked state.

**Fix.** The holder set is in the state and changes through a joint configuration. A holder without markers does not vote, and reads see
only marked states. See [the protocol's design](../catalog-protocol.md).

**Tests.** `formerHoldersDoNotSufficeAndAnOldBackupDoes`, `emptyNodesNeitherVoteNorDefeatTheGuard` and `commitIsInvisibleUntilItIsMarked` of
`CatalogRestoreTest`. `CatalogSimulationTest` fails with each old rule. Durability cases 04, 05 and 06 pass.

**One more form**, found by reading and shown in the simulation. Five of six holders were replaced while down, so only the sixth knew their
successors. With its disk emptied and the successors down, a restore succeeded without the later changes. A restore with any emptied
holder now needs nearly all nodes. `RestoreHistoryTest.emptiedHolderDoesNotHideTheSuccessorsOfItsSet` failed without that.

**Cost.** A restore needs an answer from every holder instead of a majority, and a change becomes visible only after its marker.
