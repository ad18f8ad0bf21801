# K1: a single member's disk from before a growth served alone

**Problem.** [The first fix](K1-removed-member-elects-old-disk.md) left one loss, with an expected failure as its test. A grows to AB, and no `--catalog` is updated.
A and two storage nodes return with older disks while B and the third holder are down. The running nodes then have exactly the disks and options
of an ordinary restart with one storage node down, so no rule at start can tell the two apart.

Only a single member has this state after one catalog disk fault. With several, a majority of the old members has the joint configuration, and a restarted member hears from one of them.

## Options

| Option | Result |
|---|---|
| Every holder at each start of a single member | Rejected again: a cluster that never grew could not restart with a storage node down. |
| Refusing to grow from one member | Rejected: a catalog that was shrunk to one could not regain redundancy. |
| Growth only once the member's option lists a new member | Chosen. The option survives a rollback of the disk, and a single member already waits for all that it lists. |

## The fix

| Change | Reason |
|---|---|
| `set-members` is refused until the single member's option lists an added member | The evidence exists before any commit depends on it. |
| A single member whose option lists others needs every holder | After A → AB → ACD, an emptied B answers and contradicts nothing. Without this change alone, `RemovedMemberTest` reads the old state. |
| One of several members does not start with only itself as `--catalog` | It covers catalogs that an earlier release grew. That release already documented the update before the next restart. |
| A further move goes to `raft-superseded-2` and so on | The second move deleted the first, which may have been the only copy of a log. |

## Tests

| `MemberChangeSimulationTest` | Without the first two changes | With them |
|---|---|---|
| The two random schedules, now with old storage options beside old storage disks | 0 of 410 runs fail | 0 of 410 |
| A new schedule of this rollback, with three storage nodes | 24 of 40 read an old load version | 0 of 200 |

I expected the random schedules to find the loss once they could draw it. They did not: it needs three storage nodes, a single member, its disk, and one order of starts.
The new schedule first failed to heal in 4 of 40 runs, because it restarted a member before the shrink was marked, which `set-members` waits for.

The operator of `CatalogSimulation` now updates a single member's option before it grows. Otherwise the refusal would have removed those growths from its runs unnoticed.

**Cost.** Growing from one member takes one restart of it. A single member whose option lists others waits for every holder at a restart.

**Remaining.** An option that is rolled back with the disk is no evidence. An old disk of several members beside emptied or old removed ones is more than one catalog disk fault,
and relies on the markers. Both are in the limits of docs/internals/catalog-protocol.md.
