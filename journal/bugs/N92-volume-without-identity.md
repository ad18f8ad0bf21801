# N92: a running node stored replicas on a volume that it refused at its next start

Found by a model, as a tester.

- **Symptom.** An operator replaced a running storage node's volume and created `files`, as its log advised. The node was repaired
  and the cluster reported as healed. The next start failed with advice to empty the directory. After three such nodes, no replica was readable.
- **Cause.** `Drive` reopened any volume with that directory, although the node's identity was not on it.
- **Fix.** A failed drive reopens only with this node's identity, which also excludes another node's volume. Markers are no longer
  recreated on a new volume. Writing the identity was rejected: it would bypass the guard against bare mount points.
- **Test.** `DriveTest.runningNodeRefusesVolumeWithoutItsIdentity`. Only the tester's script was seen to fail without the fix.
- **Cost.** A new volume needs a restart.
