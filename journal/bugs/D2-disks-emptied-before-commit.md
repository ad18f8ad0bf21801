# D2: a commit counted replicas on disks that had been emptied

**Found by** a model, as a tester.

**Symptom.** Disks were replaced one by one between a load's upload and its commit. The load was acknowledged and had no copy.

**Cause.** Repair does not know the files of an open write, and the commit trusted the uploads.

**Fix.** The catalog refuses a commit if a replica has registered since the writer last confirmed it. The writer then asks the nodes and copies what is missing. See [the design](../replica-safety.md#between-upload-and-commit).

**Test.** `WriteJobTest.commitFailsIfEveryDiskWasEmptied` and `DriveTest.loadIsNotAcknowledgedShortOfTheCopiesOnLostDrives`. The case script passes; two earlier runs failed its set-up, because the busy machine missed its 19 s limit.

**Cost.** One more round for a load during which a node restarts.
