# Operators that spill

## Problem

Sorts, windows, joins and aggregates above a scan held all their rows in memory. Windows boxed every result
and sorted once per function. A join had a linked list per key and no semi or anti form.

## When to spill

| Option | |
|---|---|
| A callback from the memory arbiter | It arrives on another thread, in the middle of a batch, so every operator would need a lock or a safe point. Not built. |
| Catch the failed reservation and spill | The failure can come from inside a half-updated hash table. Not built. |
| **Poll after each batch** | Chosen. An operator spills once it holds more than a third of what its query, group and node still have free, since finishing needs a copy and a table. It gives memory back within a batch of a pool filling up. |

An operator that is returning rows, or waiting for a client, does not poll. The arbiter can still only cancel
its query.

A spill file is unlinked as soon as it is open, which replaces all clean-up after a cancellation or crash.
It is a `RandomAccessFile`, because an interrupt closes a `FileChannel` for all its readers.

## Algorithms

- **Join.** Grace partitioning, 32 ways and up to 4 levels, with a new salt per level. Each partition builds on
  its smaller side, so a hot key on one side costs nothing. A partition that keeps three quarters of its
  parent is joined in blocks, with a bitmap of matched probe rows across blocks.
- **Join keys** of integer types are packed into one number by their ranges. Dense codes index an array.
- **Range conditions.** Each key's rows are sorted by one build operand. Every other operand gets its running
  maximum or remaining minimum, which ascends and so can be searched. One structure serves band joins and
  interval joins. One very long interval still makes the rows after it candidates.
- **Semi and anti joins with conditions** try 1, 4, 16... candidates per row and pass, because `a.x <> b.x`
  on a hot key is usually decided by the first.
- **Sort.** Runs are merged a batch at a time: the run whose batch ends first bounds a prefix of every run,
  and the radix sort orders those. That needs no comparator call per row. For `row_number() <= k` and
  `DISTINCT ON`, the buffer is reduced to k rows per key whenever it has grown fourfold.
- **Window.** Functions with one order share a sort and run on a few whole partitions at a time. A partition
  beyond memory is written out and evaluated in slices, with margins for bounded frames and a carried state
  for running aggregates. Frames that need its end or value offsets keep it in memory.

## Wrong guesses

- The sliding minimum first excluded numerics and floats, as equal values can differ. PostgreSQL keeps the
  last of equal values, and so does the queue. TPC-DS 51 spent half of its broker samples in the segment tree.
- Aggregates return boxed numerics, and estimating their size was 12% of the broker's samples in TPC-DS 51 and
  67. Buffers now unbox them, which also lets the sort use their digits as its key.
- Sending and interning 64-bit numerics unboxed gave no gain that three queries on 1.5M rows of mixed scales
  could show on a busy machine. In CPU ms before and after: a sort 1,480 and 1,460, a join 1,180 and 1,120, and a
  UNION with quotients 5,670 and 6,540. Quotients probably exceed 64 bits, and then still travel boxed.
