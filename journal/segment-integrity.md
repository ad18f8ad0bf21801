# Verifying mapped segments

Segments are memory-mapped, yet no damaged byte may reach an answer and no damaged file may crash the JVM.

Verifying a block once, as described here, [proved unsafe](bugs/W9-block-trusted-after-reload.md): every read now verifies. Bounds failures in decoders are [now reported as corruption](bugs/J9-bounds-errors-in-decoders.md).

## Decisions

- **One checksum per 4 KiB, not per column chunk.** A one-row lookup of all 40 columns would otherwise verify the whole chunk, 2.8 MB. It now reads about 450 KiB from a cold disk. The checksums take 0.1% of the file.
- **The first access to a block is a read call.** A page fault in Java code delays every safepoint until the disk answers. The price is about 75 calls on the first lookup in a segment: 440 to 650 µs, against 28 to 37 µs afterwards. In a profile of the warm reference mix, verification took 0.3% of a storage node's CPU.
- **Kernels read a copy of the mapped bytes.** The JVM turns the SIGBUS of a truncated file into an `InternalError` for scalar loads and bulk copies, which `SegmentCorruptionTest` exercises. We do not rely on that for Vector API loads or the CRC32C intrinsic. encodings.md has the cost.
- **One `stat` after each unit of work.** A write to the file changes blocks that are already verified, and a truncation inside a page reads as zeros with no fault. Comparing size and modification time catches both, for 0.7% of the CPU in the same profile.
- **Verification is forgotten after eviction.** At most every 10 s, a reader samples eight verified blocks with `mincore`. This was checked with a one-off program that changed bytes, restored the modification time and evicted the file; it has no automated test. A block that is evicted and then returned wrong by the disk before a sample notices is caught only by the scrubber.
- **An array bounds failure is not reported as corruption.** With valid checksums it indicates a bug, which every replica would share.

## Cold reads

`bin/microbenchmark LookupStudy 40 4000000` evicts its files before each query. The first version read far more than its 4 KiB calls explained: it took checksums from the mapping, and that one fault per segment triggered the device's 8 MiB read-ahead. Since 64a5994 a read call loads them first.

| Query | KiB from disk, before | After | Read calls after |
|---|---|---|---|
| One subscriber, 40 columns, sorted copy | 4,368 | 442 | 75 |
| The same through a thin index | 4,843 | 618 | 86 |
| The same through per-chunk filters | 34,845 | 2,374 | 119 |
| 81 towers, 8 columns | 5,971 | 1,677 | 34 |

Latency followed only in the third case (55 to 16 ms). The others varied between 5 and 19 ms with the load on the shared disk. These reads were serial, about two per column. [cold-reads.md](cold-reads.md) has the later design, which also replaced the sampling of evictions above.

## A bug that the property tests found

Each thread keeps its last descriptor open, and at first identified it by path. A file replaced under the same name was then verified against its predecessor. The descriptor now belongs to the open file object.
