package dev.skipline.broker.stage;

import com.google.common.collect.Sets;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.engine.exchange.CellReader;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.spill.SpillFile;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.worker.read.SourceLostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The broker's copies of remote outputs, in memory or in one spill file. Not thread-safe. */
final class FetchedOutputs implements AutoCloseable {
  private static final int MEMORY_DIVISOR = 4;

  /** Leaves part of the free spill quota to operators, which fail without it. */
  private static final int SPILL_DIVISOR = 2;

  /** The cells of one output: those of {@code spilledPages}, and then {@code memoryCells}. */
  private record Copy(Deque<SpillFile.Block> spilledPages, Deque<PackedRows> memoryCells) {}

  private final StageContext context;
  private final SpillSpace spillSpace;
  private final MemoryReservation memory;
  private final IdentityHashMap<StageOutput, Copy> copies = new IdentityHashMap<>();
  private SpillFile file;
  private boolean hasSpillFailed;

  FetchedOutputs(StageContext context) {
    this.context = context;
    spillSpace = context.operators().spillSpace();
    memory = new MemoryReservation(context.query().getMemory());
    file = spillSpace.createFile();
  }

  /** Returns the bytes that further copies may take, in memory or on disk. */
  long getAvailableBytes() {
    return Math.max(getAvailableMemoryBytes(), getAvailableSpillBytes());
  }

  private long getAvailableSpillBytes() {
    return hasSpillFailed ? 0 : spillSpace.getAvailableBytes() / SPILL_DIVISOR;
  }

  private long getAvailableMemoryBytes() {
    long usedBytes = memory.getUsedBytes();
    return (context.query().getMemory().getUnreservedBytes() + usedBytes) / MEMORY_DIVISOR
        - usedBytes;
  }

  /**
   * Copies {@code output} unless it fits neither memory nor the spill quota. No reader may be open.
   * Throws {@link SourceLostException} if the output cannot be read.
   */
  void fetchOutput(StageOutput output) {
    if (copies.containsKey(output)) {
      return;
    }
    if (copies.isEmpty()) {
      file.close();
      file = spillSpace.createFile();
    }
    long byteCount = output.sumBytes();
    boolean fitsMemory = byteCount <= getAvailableMemoryBytes();
    boolean spills =
        (!fitsMemory || memory.getUsedBytes() + byteCount > context.policy().maxGatherBytes())
            && byteCount < getAvailableSpillBytes();
    if (!fitsMemory && !spills) {
      return;
    }
    Copy copy = new Copy(new ArrayDeque<>(), new ArrayDeque<>());
    try (CellReader remote = openRemote(output)) {
      for (List<PackedRows> page = readPage(remote); !page.isEmpty(); page = readPage(remote)) {
        spills = spills && trySpillPage(page, copy);
        if (!spills && !fitsMemory) {
          return;
        } else if (!spills) {
          memory.addBytes(PackedRows.sumBytes(page));
          copy.memoryCells.addAll(page);
        }
      }
    } catch (SourceLostException loss) {
      releaseCopy(copy);
      throw loss;
    }
    copies.put(output, copy);
  }

  private CellReader openRemote(StageOutput output) {
    return context.openReader(StageContext.createInput(List.of(output), PageRange.ALL, null, 0));
  }

  private List<PackedRows> readPage(CellReader remote) {
    List<PackedRows> page = new ArrayList<>();
    for (long byteCount = 0; byteCount < context.policy().maxPageBytes(); ) {
      PackedRows cell = remote.readCell(1);
      if (cell == null) {
        break;
      }
      page.add(cell);
      byteCount += cell.getByteCount() + Long.BYTES;
    }
    return page;
  }

  private boolean trySpillPage(List<PackedRows> page, Copy copy) {
    try {
      copy.spilledPages.add(file.appendBatch(PackedRows.concatenateCells(page)));
    } catch (SqlException _) {
      context.query().checkCancellation();
      hasSpillFailed = true;
    }
    return !hasSpillFailed;
  }

  /** Drops the copies of all but {@code outputs}. */
  void retainCopies(List<StageOutput> outputs) {
    Set<StageOutput> retained = Sets.newIdentityHashSet();
    retained.addAll(outputs);
    copies.forEach((output, copy) -> {
      if (!retained.contains(output)) {
        releaseCopy(copy);
      }
    });
    copies.keySet().retainAll(retained);
  }

  private void releaseCopy(Copy copy) {
    memory.addBytes(-PackedRows.sumBytes(List.copyOf(copy.memoryCells)));
  }

  boolean hasCopy(StageOutput output) {
    return copies.containsKey(output);
  }

  /** Returns a reader that consumes the copy of {@code output}, or without one reads its node. */
  CellReader openReader(StageOutput output) {
    Copy copy = copies.remove(output);
    if (copy == null) {
      return openRemote(output);
    }
    return new CellReader() {
      private final Deque<PackedRows> page = new ArrayDeque<>();

      @Override
      public @Nullable PackedRows readCell(int endBucket) {
        if (page.isEmpty() && !copy.spilledPages.isEmpty()) {
          page.addAll(PackedRows.listAll(file.readBatch(copy.spilledPages.removeFirst())));
        }
        if (!page.isEmpty()) {
          return page.removeFirst();
        }
        PackedRows cell = copy.memoryCells.pollFirst();
        memory.addBytes(cell == null ? 0 : -cell.getByteCount());
        return cell;
      }
    };
  }

  @Override
  public void close() {
    copies.clear();
    memory.close();
    file.close();
  }
}
