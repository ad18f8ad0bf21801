package dev.skipline.engine.plan;

import dev.skipline.core.vector.Batch;
import java.util.List;

/**
 * The outcome of one scan request.
 *
 * @param partials the batches of each result group; a grouping key may repeat among them
 * @param completedChunks the number of leading chunks, in request order, that the result covers
 * @param remainders the rows of those chunks that it leaves out, because it reached its byte limit
 * @param exceedsGroupLimit whether a scan for {@link ScanOutput.LeadingGroups} found too many
 *     groups, and so has no result
 */
public record ScanResult(
    List<List<Batch>> partials,
    int completedChunks,
    List<Remainder> remainders,
    ScanStatistics statistics,
    boolean exceedsGroupLimit) {
  /**
   * The rows from {@code firstRow} on of one chunk.
   *
   * @param scanIndex the index of its {@link SegmentScan} in the request, over all result groups
   */
  public record Remainder(int scanIndex, int chunk, int firstRow) {}

  public ScanResult(List<List<Batch>> partials, int completedChunks, ScanStatistics statistics) {
    this(partials, completedChunks, List.of(), statistics, false);
  }
}
