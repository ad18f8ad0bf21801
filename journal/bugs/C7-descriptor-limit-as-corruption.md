# C7: a lack of file descriptors marked intact files as corrupt

**Found by** a model, as a tester.

**Symptom.** After `EMFILE`, a node listed its files as damaged until a restart.

**Cause.** The scrubber took every I/O error for damage, and never checked a damaged file again.

**Fix.** A failed open of a readable file [records nothing](../file-identity.md#errors-that-are-not-damage), and damaged files are verified again every 10 s.

**Test.** `FileIdentityTest.lackOfFileDescriptorsMarksNoFileAsDamaged`. There is no case script.

**Cost.** None.
