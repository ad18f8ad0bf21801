package dev.skipline.engine.plan;

import dev.skipline.engine.memory.MemoryBudget;

/**
 * The settings of one scan request.
 *
 * @param pruning whether synopses and membership filters may be used
 * @param maxResultBytes the result size at which an unordered row scan starts no further chunk
 * @param memory charged for working memory and for the result; the caller closes it
 */
public record ScanOptions(boolean pruning, long maxResultBytes, MemoryBudget memory) {}
