# C25: disk faults left the catalog without a working leader

**Found by** a model, as a tester. Each fault needed an operator, although a majority of members was healthy.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `fsync` fails during an election | The exception ends Ratis's election thread, and the server stays a candidate. | The supervisor makes it a follower. A restart would lose the recovery floor, which needs the dead leader's answer. | `RoleRepairTest.campaignsAgainAfterAFailedWriteOfTheTerm` |
| The leader's disk hangs | Ratis commits nothing that the leader has not flushed, and keeps sending heartbeats. | The leader resigns after 150 checks in which it applied nothing while a majority was ahead. | `CatalogLeadershipTest.replacesALeaderWhoseDiskHangs`, `StallDetectorTest` |
| A bit flips in `raft-meta.conf` | The file had no checksum, and the member committed the wrong peer when elected. | A CRC32C in a protobuf field that Ratis skips. In a file without one, each peer's ID must match its address. A damaged file counts as a damaged log. | `ConfigurationFileTest`, `MemberChangeTest.memberWithADamagedConfigurationRecoversFromTheOthers` |

**Wrong guess.** The first version looked for an election in state `CLOSED`, and its test failed: Ratis leaves it in `CLOSING`.

**Cases.** `fsync_error_in_election_stops_member`, `hung_leader_disk_blocks_loads` and `bit_flip_in_raft_configuration_evicts_member` failed
before and now pass. For the last two, only the cases were seen to fail without the fix.

**Cost.** One more durable write per member and election. `RoleRepair` uses private parts of Ratis, so an upgrade of it must pass `RoleRepairTest`.
