package dev.skipline.storage.io;

import static dev.skipline.storage.io.ChecksummedFile.BLOCK_BYTES;

import dev.skipline.storage.disk.DiskAccount;
import dev.skipline.storage.disk.DiskPolicy;
import dev.skipline.storage.disk.DiskScheduler;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Brings blocks of one mapped file into the page cache, through the {@link DiskScheduler}. A block
 * that another thread is reading is awaited without a permit. Thread-safe.
 */
final class BlockLoader {
  private static final int MAX_READ_BLOCKS = DiskPolicy.MAX_READ_BYTES / BLOCK_BYTES;

  /** Consecutive blocks, which the disk delivers in one read. */
  private record Run(int firstBlock, int endBlock) {
    int getByteCount() {
      return (endBlock - firstBlock) * BLOCK_BYTES;
    }
  }

  private final ChecksummedFile file;
  private final long address;

  /** The blocks for which a thread holds a permit. Guarded by itself. */
  private final BitSet pendingBlocks = new BitSet(0);

  BlockLoader(ChecksummedFile file, long address) {
    this.file = file;
    this.address = address;
  }

  /** Returns when all of {@code blocks} have been in the page cache. */
  void loadBlocks(BitSet blocks) {
    List<Run> runs = findMissingRuns(listRuns(blocks));
    if (runs.isEmpty()) {
      return;
    }
    DiskAccount account = DiskAccount.getCurrent();
    DiskWaitListener listener = DiskWaitListener.getCurrent();
    listener.beginWait();
    account.beginWait();
    try {
      for (int first = 0, end = 0; first < runs.size(); first = end) {
        long remainingCost = account.getScheduler().getBatchCost();
        while (end < runs.size()
            && (remainingCost -= DiskPolicy.computeCost(runs.get(end).getByteCount(), 1)) >= 0) {
          end++;
        }
        loadBatch(runs.subList(first, end), account);
      }
    } finally {
      account.endWait();
      listener.endWait();
    }
  }

  private void loadBatch(List<Run> runs, DiskAccount account) {
    List<Run> unclaimed = findUnclaimedRuns(runs, false);
    if (!unclaimed.isEmpty()) {
      List<Run> claimed;
      try (DiskScheduler.Permit permit =
          account.acquirePermit(countBytes(unclaimed), unclaimed.size())) {
        claimed = findUnclaimedRuns(runs, true);
        try {
          permit.setActualReads(countBytes(claimed), claimed.size());
          readRuns(claimed);
        } finally {
          synchronized (pendingBlocks) {
            claimed.forEach(run -> pendingBlocks.clear(run.firstBlock, run.endBlock));
          }
        }
      }
      if (account.isOnProbation()) {
        claimed.forEach(run -> putOnProbation(run, account));
      }
    }
    readRuns(findMissingRuns(runs));
  }

  private void putOnProbation(Run run, DiskAccount account) {
    if (run.getByteCount() <= DiskPolicy.PROBE_BYTES
        || (long) run.endBlock * BLOCK_BYTES > file.getMetadataOffset() + BLOCK_BYTES) {
      // These save the most reads per cached byte.
      return;
    }
    long key = HashCommon.mix((long) file.getPath().hashCode()) + run.endBlock;
    account
        .getScheduler()
        .getProbationQueue()
        .addRange(key, run.getByteCount(), () -> file.evictBlocks(run.firstBlock, run.endBlock));
  }

  /** Returns the blocks of {@code runs} that are neither cached nor being read. */
  private List<Run> findUnclaimedRuns(List<Run> runs, boolean claims) {
    synchronized (pendingBlocks) {
      BitSet blocks = findMissingBlocks(runs);
      blocks.andNot(pendingBlocks);
      if (claims) {
        pendingBlocks.or(blocks);
      }
      return listRuns(blocks);
    }
  }

  private List<Run> findMissingRuns(List<Run> runs) {
    return listRuns(findMissingBlocks(runs));
  }

  private BitSet findMissingBlocks(List<Run> runs) {
    BitSet missing = new BitSet();
    for (Run run : runs) {
      for (int first = run.firstBlock; first < run.endBlock; first += Long.SIZE) {
        int count = Math.min(Long.SIZE, run.endBlock - first);
        long bits = ~PageCache.findCachedBlocks(getAddress(first), count) & (-1L >>> -count);
        for (; bits != 0; bits &= bits - 1) {
          missing.set(first + Long.numberOfTrailingZeros(bits));
        }
      }
    }
    return missing;
  }

  /** Splits a long sequence of blocks into runs of equal length. */
  private static List<Run> listRuns(BitSet blocks) {
    List<Run> runs = new ArrayList<>();
    for (int first = blocks.nextSetBit(0); first >= 0; first = blocks.nextSetBit(first)) {
      int end = blocks.nextClearBit(first);
      for (int count = Math.ceilDiv(end - first, MAX_READ_BLOCKS); count > 0; count--) {
        runs.add(new Run(first, first + Math.ceilDiv(end - first, count)));
        first = runs.getLast().endBlock;
      }
    }
    return runs;
  }

  /** Requests all runs at once. Awaits the last block of each first, because it arrives last. */
  private void readRuns(List<Run> runs) {
    runs.forEach(run -> PageCache.requestRange(getAddress(run.firstBlock), run.getByteCount()));
    for (Run run : runs) {
      for (int endBlock = run.endBlock; endBlock > run.firstBlock; ) {
        endBlock = findMissingBlocks(List.of(new Run(run.firstBlock, endBlock))).length() - 1;
        if (endBlock >= 0) {
          file.awaitBlock(endBlock);
        }
      }
    }
  }

  private long getAddress(int block) {
    return address + (long) block * BLOCK_BYTES;
  }

  private static long countBytes(List<Run> runs) {
    return runs.stream().mapToLong(Run::getByteCount).sum();
  }
}
