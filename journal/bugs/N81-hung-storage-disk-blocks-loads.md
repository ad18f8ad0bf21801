# N81: One hung storage disk blocked nearly all loads

**Found by** a model, as a tester, who froze the file system of one of six storage nodes. Of 13 loads, 12 took 60 to 130 s.

**Cause.** A load gave up only on a node that answered no ping, and the drive became read-only only after 2 minutes.
Rewrites had no stall detection, and their calls time out after 30 minutes.

**Fix.** Writes ping with the new call `file.pingDrive`. It starts a one-byte write and `fsync` at most every 5 s, and
fails while neither that nor an upload has finished for 10 s. The write then continues without the node, as after
a pause, but only if enough other nodes answer. Rewrites ping during a call of over 15 s, and give up after 15 s of failures.
A shorter timeout for the drive's state was rejected: it would start the repair of every file of a merely slow disk.

**Test.** `HungDiskTest.loadsAndRewritesContinueOnTheOtherNodes` times out without the fix. The tester's script passes.

**Cost.** One new call, and the probe's `fsync`. The first loads wait 10 to 20 s and later ones about 2 s, until the
drive is read-only. A rewrite fails instead of waiting if the only replica of its input is on the stalled node.
