# W10: Hadoop-framed LZ4 pages gave wrong values

**Found by** a model, as a tester. Of 425 valid files, 56 loaded with wrong values and 168 were called corrupt.

**Cause.** The release left these pages to Hardwood, whose fault was not traced. An earlier change already used lz4-java, so the case `parquet_hadoop_lz4_loads_wrong_values` passed before the change below, as it does after.

**Fix.** Reading the code showed that it expected one block per frame, while Hadoop writes several if a page exceeds its
buffer. `Decompression.readHadoopLz4` now reads blocks until the frame is full.

**Test.** `ParquetDamageTest.readsHadoopLz4Frames`. It builds the frames itself; no multi-block file from Hadoop was at
hand.

**Cost.** None.
