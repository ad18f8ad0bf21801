# D10: a column added during a load stayed NULL

Found by a model, as a tester.

- **Cause.** A load keeps the columns that its table had at its first COPY, and ignored a later COPY's values for others. A replacement with the same files counted as a retry, although the table had gained a column.
- **Fix.** Such a COPY fails with `40001`. A load records its last column, and a replacement under a later one loads again. See [load IDs](../load-ids.md).
- **Tests.** `LoadIdTest.copyIntoColumnAddedDuringTheTransactionMustBeRepeated` and `replacementReloadsTheSameFilesAfterAddColumn`.
