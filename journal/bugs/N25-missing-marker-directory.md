# N25: a deleted marker directory blocked changes

**Found by** a model while testing D36's fix. If one of three running storage nodes lost `markers`, loads and DDL failed until it restarted.

**Cause.** The directory was created only at startup. Reading found the same for the `temporary` directories of storage nodes
and brokers, and for Raft's snapshot directory. Until its next verification, a node also reported deleted markers as stored,
and it never rewrote its incarnation or promise.

**Fix.** Each directory is recreated, but a storage node's not under the mount point of a missing volume. Before each marker write, the
node lists its markers, rewrites missing flags and reports missing markers as damaged, so the leader sends a snapshot before it counts the node.

**Tests.** `RestoreHistoryTest.changeSurvivesDeletionOfMarkersOnRunningNodes` failed without the fix. `DeletedDirectoryTest`, which also
deletes a leader's `raft`, was not run without it. The snapshot directory has no test. The tester's script passes.

**Cost.** One directory listing per marker write. Not measured.

`CatalogRestoreTest.commitIsInvisibleUntilItIsMarked` used this bug to stop marker writes, and now puts a file in the directory's place.
The case `06_load_acknowledged_before_marker` did too, and now fails its set-up when it moves the directory back. A copy
that restores from the recreated directories instead passes.
