package dev.skipline.engine.aggregate;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.group.ValueHashes;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Merges partial batches into final ones. Few groups are merged as they arrive. Many groups are
 * radix-partitioned by key hash, so that each partition's table fits the CPU cache and partitions
 * merge in parallel. Not thread-safe.
 */
public final class PartialMerger implements AutoCloseable {
  private static final int MAX_UNPARTITIONED_GROUPS = 1 << 16;
  private static final int PARTITION_BITS = 7;

  /** Bounds the input that a partition buffers when keys repeat many times. */
  private static final int MAX_PENDING_ROWS = 1 << 16;

  private final ScanOutput.Groups output;
  private final MemoryBudget budget;
  private final List<Partition> partitions = new ArrayList<>();

  public PartialMerger(ScanOutput.Groups output, MemoryBudget budget) {
    this.output = output;
    this.budget = budget;
    partitions.add(new Partition());
  }

  /** Adds a partial batch, which may be retained but is never modified. */
  public void addPartial(Batch partial) {
    if (partitions.size() > 1) {
      scatterRows(partial);
      return;
    }
    Aggregator aggregator = partitions.getFirst().mergePending();
    aggregator.mergePartial(partial);
    if (aggregator.getGroupCount() > MAX_UNPARTITIONED_GROUPS) {
      try (aggregator) {
        partitions.clear();
        while (partitions.size() < 1 << PARTITION_BITS) {
          partitions.add(new Partition());
        }
        aggregator.buildPartialBatches().forEach(this::scatterRows);
      }
    }
  }

  /**
   * Returns the final batches; it may be called once.
   *
   * @param checkCancellation called from several threads; throws to abandon the merge
   */
  public List<Batch> buildFinalBatches(Runnable checkCancellation) {
    if (partitions.size() == 1) {
      return partitions.getFirst().mergePending().buildFinalBatches();
    }
    List<CompletableFuture<List<Batch>>> merges = new ArrayList<>();
    for (Partition partition : partitions) {
      merges.add(
          CompletableFuture.supplyAsync(() -> {
            checkCancellation.run();
            return partition.buildFinalBatches();
          }));
    }
    try {
      // Waits for every partition even after a failure, so that none is in use when it is closed.
      CompletableFuture.allOf(merges.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException failure) {
      throw SqlException.from(failure);
    }
    return merges.stream().flatMap(merge -> merge.join().stream()).toList();
  }

  private void scatterRows(Batch partial) {
    long[] hashes =
        ValueHashes.hashRows(
            partial.columns().subList(0, output.keys().size()), partial.rowCount());
    int[] offsets = new int[partitions.size()];
    for (long hash : hashes) {
      offsets[(int) (hash >>> (64 - PARTITION_BITS))]++;
    }
    Vectors.convertCountsToOffsets(offsets);
    int[] rows = new int[hashes.length];
    for (int row = 0; row < rows.length; row++) {
      rows[offsets[(int) (hashes[row] >>> (64 - PARTITION_BITS))]++] = row;
    }
    int start = 0;
    for (int partition = 0; partition < offsets.length; start = offsets[partition++]) {
      if (offsets[partition] > start) {
        int[] selected = Arrays.copyOfRange(rows, start, offsets[partition]);
        partitions
            .get(partition)
            .addPartial(Vectors.compactText(partial.selectRows(selected, selected.length)));
      }
    }
  }

  @Override
  public void close() {
    partitions.forEach(Partition::releaseMemory);
  }

  private final class Partition {
    private final MemoryReservation memory = new MemoryReservation(budget);
    private final List<Batch> pending = new ArrayList<>();
    private int pendingRows;
    private @Nullable Aggregator aggregator;

    void addPartial(Batch partial) {
      memory.addBytes(partial.estimateBytes());
      pending.add(partial);
      pendingRows += partial.rowCount();
      if (pendingRows > MAX_PENDING_ROWS) {
        mergePending();
      }
    }

    Aggregator mergePending() {
      if (aggregator == null) {
        aggregator = new Aggregator(output, budget);
      }
      pending.forEach(aggregator::mergePartial);
      pending.clear();
      pendingRows = 0;
      memory.setBytes(0);
      return aggregator;
    }

    List<Batch> buildFinalBatches() {
      List<Batch> batches = mergePending().buildFinalBatches();
      releaseMemory();
      batches.forEach(batch -> memory.addBytes(batch.estimateBytes()));
      return batches;
    }

    void releaseMemory() {
      memory.close();
      if (aggregator != null) {
        aggregator.close();
        aggregator = null;
      }
    }
  }
}
