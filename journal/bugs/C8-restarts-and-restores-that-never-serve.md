# C8: restarts and restores that never served

**Found by** a model, as a tester. [The protocol's design](../catalog-protocol.md) has the fixes.

| Form | Cause | Fix | Test | Case |
|---|---|---|---|---|
| Storage nodes restart at new addresses | Markers were sought at recorded addresses only | Nodes announce themselves to every member | `StorageNodeIdentityTest.wholeClusterRestartsWithStorageNodesAtNewAddresses` | 09 passes |
| `set-members` without a live majority | No check | Refused | `CatalogMemberTest.refusesMembersWithoutLiveMajorityAndReportsReadiness` | 10 passes |
| An empty node defeats the restore guard | A catalog with a node counted as used | Only tables and rows count | `CatalogRestoreTest.emptyNodesNeitherVoteNorDefeatTheGuard` | 11 passes |
| An old backup is refused | Only the backup's nodes were asked | The announced nodes are | `CatalogRestoreTest.formerHoldersDoNotSufficeAndAnOldBackupDoes` | 12 passes |

**Most catalog members move to new addresses with their disks.** They waited for the old addresses. Adopting the new addresses was tried in the
simulation, and breaks the third promise: in `MovedMembersTest`, copies of the disks commit a table while the originals serve a state without it.
Moved disks cannot be told from copies whose originals are unreachable, and reads consult no storage node that could fence the originals. It needs an operator's word, which `admin restore` now gives:
if at least half of the voters of every log are silent and not in `--catalog`, the members set their logs aside, found an empty one, and are restored from the markers, whose new incarnation fences
any originals. That is refused until all members, and a storage node with markers, have made contact; otherwise the empty catalog would serve. A waiting member's log names the command.

`CatalogLossTest.restoreAcceptsMembersThatMovedWithTheirDisks` replaces the expected failure, which demanded the adoption that is unsafe. It was not run without the fix.

**Cost.** A storage node that is not served sends four announcements per second to each member.
