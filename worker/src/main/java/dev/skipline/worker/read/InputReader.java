package dev.skipline.worker.read;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.exchange.CellReader;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.rpc.RpcClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the cells of a task's input: for each run of buckets, those of one source after another.
 */
public final class InputReader implements CellReader {
  /** The pages that an input holds at once, one of each source, may always add up to this. */
  private static final long BUFFER_BYTES = 8 << 20;

  private static final long MIN_PAGE_BYTES = 32 << 10;

  /**
   * With many sources, pages have this size if they fit a fraction of the free memory. One pull
   * then usually returns all that a task needs of a source.
   */
  private static final long PREFERRED_PAGE_BYTES = 192 << 10;

  private static final int FREE_MEMORY_DIVISOR = 12;

  private final PageFetcher fetcher;
  private final int remoteCount;

  /** The unread cells of each source's page, and then of each output that the broker has sent. */
  private final List<Deque<PackedRows>> pages = new ArrayList<>();

  private int currentEndBucket;
  private int sourceIndex;

  InputReader(
      PageFetcher.Environment environment, ExchangeProtocol.TaskInput input, long maxPageBytes) {
    remoteCount = input.sources().size();
    long bufferBytes =
        Math.max(
            BUFFER_BYTES,
            Math.min(
                PREFERRED_PAGE_BYTES * remoteCount,
                environment.memory().getAvailableBytes() / FREE_MEMORY_DIVISOR));
    long pageBytes =
        Math.min(maxPageBytes, Math.max(MIN_PAGE_BYTES, bufferBytes / Math.max(1, remoteCount)));
    fetcher = new PageFetcher(environment, input.sources(), input.merge(), false, pageBytes);
    input.sources().forEach(_ -> pages.add(new ArrayDeque<>()));
    input.brokerCells().forEach(cells -> pages.add(new ArrayDeque<>(PackedRows.listAll(cells))));
  }

  /** Returns a reader for a node that holds no source itself. */
  public static InputReader openOnBroker(
      RpcClient client,
      ExchangeProtocol.TaskInput input,
      long maxPageBytes,
      Cancellation cancellation,
      MemoryBudget memory) {
    return new InputReader(
        new PageFetcher.Environment(client, null, cancellation, memory), input, maxPageBytes);
  }

  /** Returns the batches of the result group at which the range of {@code source} starts. */
  public static List<Batch> fetchResultGroup(
      RpcClient client,
      ExchangeProtocol.Source source,
      Cancellation cancellation,
      MemoryBudget memory) {
    var environment = new PageFetcher.Environment(client, null, cancellation, memory);
    try (PageFetcher fetcher =
        new PageFetcher(environment, List.of(source), null, true, Long.MAX_VALUE)) {
      return fetcher.fetchPage(0);
    }
  }

  /** Throws {@link SourceLostException} if a source cannot be read. */
  @Override
  public @Nullable PackedRows readCell(int endBucket) {
    if (endBucket != currentEndBucket) {
      currentEndBucket = endBucket;
      sourceIndex = 0;
    }
    for (; sourceIndex < pages.size(); sourceIndex++) {
      Deque<PackedRows> page = pages.get(sourceIndex);
      while (page.isEmpty()
          && sourceIndex < remoteCount
          && fetcher.getNextBucket(sourceIndex) < endBucket) {
        fetcher.fetchPage(sourceIndex).forEach(cells -> page.addAll(PackedRows.listAll(cells)));
      }
      if (!page.isEmpty() && page.getFirst().getPartition() < endBucket) {
        return page.removeFirst();
      }
      if (page.isEmpty() && sourceIndex < remoteCount) {
        fetcher.releasePage(sourceIndex);
      }
    }
    return null;
  }

  @Override
  public void close() {
    fetcher.close();
    pages.clear();
  }
}
