package dev.skipline.ingest.learning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.math.Quantiles;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.worker.SegmentSampler;
import dev.skipline.ingest.worker.TaskHedger;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link RowSample} of each table that has costly queries. */
final class TableSampler {
  private static final int MAX_SEGMENT_COUNT = 128;
  private static final int MAX_TABLE_COUNT = 4;
  private static final int RECENT_DAY_COUNT = 8;

  /** An expression takes 128 KiB, so a sample with more starts anew. */
  private static final int MAX_EXPRESSION_COUNT = 2 * RollupSelector.MAX_SAMPLED_EXPRESSIONS;

  private record Entry(RowSample sample, List<FileId> segmentIds, double probability) {}

  private final RpcClient client;
  private final Cache<Long, Entry> entries =
      Caffeine.newBuilder()
          .maximumSize(MAX_TABLE_COUNT)
          .expireAfterWrite(Duration.ofMinutes(30))
          .build();

  TableSampler(RpcClient client) {
    this.client = client;
  }

  void discardSamples() {
    entries.invalidateAll();
  }

  /**
   * Returns a sample with {@code expressions}, of the largest recent day of a table that has rows.
   * The caller must hold a lease on {@code state}.
   */
  RowSample sampleExpressions(CatalogState state, Table table, Collection<Expression> expressions) {
    Entry entry = entries.getIfPresent(table.schema().id());
    if (entry != null && expressions.stream().allMatch(entry.sample::hasExpression)) {
      return entry.sample;
    }
    PartSet base = table.getParts(Projection.BASE_ID);
    int day =
        base.getPartsByDay().descendingKeySet().stream()
            .limit(RECENT_DAY_COUNT)
            .max(Comparator.comparingLong(base::countDayRows))
            .orElseThrow();
    List<StoredFile> segments =
        base.getDayParts(day).stream()
            .flatMap(part -> part.segments().stream())
            .collect(Collectors.toCollection(ArrayList::new));
    double rowsPerByte = (double) base.countDayRows(day) / sumBytes(segments);
    Collections.shuffle(segments, new Random(day));
    segments = segments.subList(0, Math.min(segments.size(), MAX_SEGMENT_COUNT));
    double probability = 0.97 * RowSample.MAX_ROW_COUNT / (rowsPerByte * sumBytes(segments));
    List<FileId> segmentIds = segments.stream().map(StoredFile::id).toList();
    if (entry == null
        || !entry.segmentIds.equals(segmentIds)
        || entry.probability != probability
        || entry.sample.getExpressionCount() > MAX_EXPRESSION_COUNT) {
      entry = new Entry(new RowSample(base.countDayRows(day)), segmentIds, probability);
      entries.put(table.schema().id(), entry);
    }
    RowSample sample = entry.sample;
    List<Expression> missing =
        expressions.stream().filter(expression -> !sample.hasExpression(expression)).toList();
    // An expression that exceeds its CPU limit does so in one segment only.
    SegmentSampler.Response first = fetchHashes(state, segments.getFirst(), probability, missing);
    List<Expression> valid = new ArrayList<>();
    List<SegmentSampler.Hashes> firstHashes = new ArrayList<>();
    for (int index = 0; index < missing.size(); index++) {
      if (first.hashes().get(index).values() == null) {
        sample.addValues(missing.get(index), null);
      } else {
        valid.add(missing.get(index));
        firstHashes.add(first.hashes().get(index));
      }
    }
    TaskHedger hedger = new TaskHedger();
    List<SegmentSampler.Response> responses =
        Stream.concat(
                Stream.of(new SegmentSampler.Response(firstHashes)),
                segments.stream()
                    .skip(1)
                    .gather(
                        Gatherers.mapConcurrent(
                            Math.min(MAX_SEGMENT_COUNT, state.nodes().size()),
                            segment ->
                                hedger.runTask(
                                    valid,
                                    segment.byteCount(),
                                    () -> fetchHashes(state, segment, probability, valid),
                                    () ->
                                        fetchHashes(
                                            state,
                                            segment.withReplicas(segment.replicas().reversed()),
                                            probability,
                                            valid)))))
            .toList();
    for (int index = 0; index < valid.size(); index++) {
      sample.addValues(valid.get(index), concatenateHashes(responses, index));
      sample.setRowNanos(valid.get(index), findMedianNanos(responses, index));
      sample.setTextBytes(valid.get(index), sumTextBytes(responses, index));
    }
    return sample;
  }

  private SegmentSampler.Response fetchHashes(
      CatalogState state, StoredFile segment, double probability, List<Expression> expressions) {
    return SegmentSampler.fetchHashes(
        client, state, new SegmentSampler.Request(segment, probability, expressions));
  }

  private static double findMedianNanos(List<SegmentSampler.Response> responses, int index) {
    return Quantiles.median()
        .compute(
            responses.stream().map(response -> response.hashes().get(index).rowNanos()).toList());
  }

  private static long sumTextBytes(List<SegmentSampler.Response> responses, int index) {
    return responses.stream().mapToLong(response -> response.hashes().get(index).textBytes()).sum();
  }

  private static int @Nullable [] concatenateHashes(
      List<SegmentSampler.Response> responses, int index) {
    IntArrayList hashes = new IntArrayList();
    for (SegmentSampler.Response response : responses) {
      int[] values = response.hashes().get(index).values();
      if (values == null) {
        return null;
      }
      hashes.addElements(hashes.size(), values);
    }
    return hashes.toIntArray();
  }

  private static long sumBytes(List<StoredFile> segments) {
    return segments.stream().mapToLong(StoredFile::byteCount).sum();
  }
}
