# W1: a segment copied over another gave the other table's rows

**Found by** a model, as a tester.

**Symptom.** A sum returned another table's values with no error, and compaction could make that permanent.

**Cause.** Block checksums show that a file is intact, not which file it is.

**Fix.** Each reader compares the file's [fingerprint](../file-identity.md) with the one that its node recorded.

**Test.** `FileIdentityTest`. There is no case script.

**Cost.** The file `file-identities` on each node. Files of earlier releases are compared with their replicas at the first start.
