package dev.skipline.engine.plan;

import dev.skipline.core.vector.Batch;
import java.util.List;

/**
 * The outcome of one scan request.
 *
 * @param partials the batches of each result group; a grouping key may repeat among them
 * @param completedChunks the number of leading chunks, in request order, that the result covers
 */
public record ScanResult(
    List<List<Batch>> partials, int completedChunks, ScanStatistics statistics) {}
