# Sorting a load across the cluster

## Problem

An hourly load is 80 million rows of 250 columns: 16 GB as Parquet and about 180 GB as decoded
vectors. It must be sorted by cluster key over the whole hour, and again by each index key, on nodes
that may have one core and 4 GB. Key ranges can only be chosen once all input has been seen, since a
file may itself be ordered by key. The same code must make a 3,000-row load cheap.

## Options

Only the third was built; the other two were rejected by reasoning, not by measurement.

1. **Sort each piece by itself, with no shuffle.** Every piece spans all towers, so a tower search
   reads a page from each of several hundred pieces instead of one range.
2. **Store raw pieces, sample their keys, then decode and partition.** Decoding cannot overlap the
   upload, CSV is parsed twice, and a bad value is found at COMMIT instead of at its COPY.
3. **Sort each piece into a run as it arrives; choose ranges from samples of the runs; let each
   segment's builder fetch its range from every run.** It costs one temporary copy of the data, and
   the number of slices is runs times segments.

Details that make the third work:

- Both phases handle one column at a time. Memory is the packed bytes of a task plus one decoded
  column. Loads of 2.2 million rows by 250 columns and of 7 million rows by 40 columns with an index
  and four rollups both succeed on three nodes with 256 MB heaps.
- Runs are sorted by (hour, key). Which hours get their own part is decided afterwards, and each
  builder chooses its time buckets from its exact row counts.
- The sort key ends with the run and the row, so one tower with half of the rows still splits evenly.
- Runs have their own bit-packed format, from which a row range is cut by copying bits. Using the
  segment format would have run the encoder, 27% of a storage node's load CPU, twice.
- The builder is one of the segment's replicas, which saves one of three transfers.

## What went wrong

- **Runs are not replicated.** A node that dies with runs fails the load, and the client retries. That
  is acceptable for a crash, but a rolling restart failed loads too. A stopping node now refuses new
  writes and waits up to 15 s for open ones.
- **A write kept the node list from its start.** With four nodes, one down at the start and another
  stopped later, it refused although three were up. It now reads the list again before it refuses.
- **Temporary files had no checksums.** A corrupt run would have become a segment with valid
  checksums. Pieces and runs are now verified after their last read, for 1% of the CPU.
- **One failed fetch failed the write.** On 300 machines the first connection between two nodes
  sometimes timed out. Fetches are now tried three times.
