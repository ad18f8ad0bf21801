package dev.skipline.engine.plan;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.WorkloadGroup;

/**
 * The settings of one scan request.
 *
 * @param pruning whether synopses and membership filters may be used
 * @param maxResultBytes the result size at which an unordered row scan reads no further rows
 * @param memory charged for working memory and for the result; the caller closes it
 * @param account charged for CPU and disk time
 */
public record ScanOptions(
    boolean pruning, long maxResultBytes, MemoryBudget memory, ResourceAccount account) {
  /** Creates the options of a scan that belongs to no user. */
  public ScanOptions(boolean pruning, long maxResultBytes, MemoryBudget memory) {
    this(pruning, maxResultBytes, memory, new ResourceAccount(WorkloadGroup.DEFAULT));
  }
}
