# D1: a load was acknowledged after its nodes had swapped addresses

**Found by** a model, as a tester.

**Symptom.** Storage nodes exchanged addresses during a COPY. The load was acknowledged and had no readable copy.

**Cause.** Uploads went to an address, and the commit recorded the node that had had that address.

**Fix.** Each upload and check names its node, and another process refuses it. See [the design](../replica-safety.md#between-upload-and-commit).

**Test.** `StorageNodeIdentityTest.loadIsNotAcknowledgedWithFilesOnNodesThatSwappedAddresses`. The case script passes.

**Cost.** A node ID in each request.
