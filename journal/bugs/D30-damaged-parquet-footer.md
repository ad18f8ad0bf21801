# D30: a damaged Parquet footer loaded too few rows

**Found by** a model, as a tester. A zeroed footer or one flipped bit gave none or some of the rows, with exit status 0.

**Cause.** Hardwood takes missing `num_rows` and `row_groups` fields for an empty file, and only logs a warning if the
row groups do not add up to `num_rows`.

**Fix.** `ParquetFooter` requires both fields, and compares the sum.

**Test.** `ParquetDamageTest.damagedFooterChangesNoRow` flips every bit of ten footers and zeroes each of their
suffixes. Each result must be the exact rows or an error. The case is `zeroed_parquet_footer_commits_empty_load`.
Without the fix, only the case was seen to fail. It passes now.

**Cost.** A file whose writer stored a wrong total is refused.

**Remaining.** Parquet has no footer checksum. Damage that leaves a consistent footer, such as another unit in a type
that is stored only once, is not detected. Of all single-bit flips in 56 files from pyarrow, two bits remain: each
turns the annotations of an unsigned column into unknown fields, so that it reads as signed.

A flipped bit in a page without a checksum gives a valid file of another value. This is a limit of the input, which docs/loading.md describes.
