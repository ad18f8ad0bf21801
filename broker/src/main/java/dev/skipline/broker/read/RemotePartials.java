package dev.skipline.broker.read;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The partial aggregates of a grouping that is too large for a broker: those that a scan has left
 * on storage nodes, and those that the broker has. A fragment may take them as its input. Reading
 * the cursor instead merges them on the storage nodes and returns the final groups.
 */
public final class RemotePartials implements RemoteGroups {
  private final ScanStream stream;
  private final GroupQuery query;

  private final MemoryReservation partialMemory;
  private final Deque<Batch> readGroups = new ArrayDeque<>();
  private List<Batch> brokerPartials;
  private @Nullable BatchCursor groups;

  public RemotePartials(
      ScanStream stream, GroupQuery query, List<Batch> brokerPartials, MemoryBudget memory) {
    this.stream = stream;
    this.query = query;
    this.brokerPartials = brokerPartials;

    partialMemory = new MemoryReservation(memory);
    partialMemory.setBytes(Batch.sumBytes(brokerPartials));
  }

  public ScanStream getStream() {
    return stream;
  }

  public GroupQuery getQuery() {
    return query;
  }

  /** Makes the caller the owner of the broker's partials and of the stream. */
  public List<Batch> takeBrokerPartials() {
    List<Batch> partials = brokerPartials;
    brokerPartials = List.of();
    partialMemory.close();
    return partials;
  }

  /**
   * Returns the final groups if they take at most {@code maxBytes}, and closes this cursor.
   * Otherwise the cursor returns them all.
   */
  public Optional<List<Batch>> collectGroups(long maxBytes) {
    try {
      for (long byteCount = 0;
          byteCount <= maxBytes;
          byteCount += readGroups.getLast().estimateBytes()) {
        Batch batch = readMergedBatch();
        if (batch == null) {
          List<Batch> batches = List.copyOf(readGroups);
          close();
          return Optional.of(batches);
        }
        partialMemory.addBytes(batch.estimateBytes());
        readGroups.add(batch);
      }
      return Optional.empty();
    } catch (RuntimeException | Error failure) {
      close();
      throw failure;
    }
  }

  private @Nullable Batch readMergedBatch() {
    if (groups == null) {
      groups = stream.mergeRemotely(query, takeBrokerPartials());
    }
    return groups.readBatch();
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = readGroups.pollFirst();
    if (batch == null) {
      return readMergedBatch();
    }
    partialMemory.addBytes(-batch.estimateBytes());
    return batch;
  }

  @Override
  public void close() {
    partialMemory.close();
    stream.close();
    if (groups != null) {
      groups.close();
    }
  }
}
