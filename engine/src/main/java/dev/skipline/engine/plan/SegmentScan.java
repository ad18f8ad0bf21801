package dev.skipline.engine.plan;

import dev.skipline.core.filter.Filter;
import dev.skipline.storage.part.FileId;

/**
 * The work on one segment.
 *
 * @param chunks ascending chunk indexes
 * @param filter what remains of the query's filter for these chunks
 */
public record SegmentScan(FileId segment, int[] chunks, Filter filter) {}
