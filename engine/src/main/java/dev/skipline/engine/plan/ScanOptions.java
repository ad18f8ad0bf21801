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
 * @param compactsText whether packed groups may hold text in the forms of protocol 5
 * @param featureLevel that of the cluster, which decides the forms of states; 0 below 6
 * @param claims is asked before each chunk is read
 */
public record ScanOptions(
    boolean pruning,
    long maxResultBytes,
    MemoryBudget memory,
    ResourceAccount account,
    boolean compactsText,
    int featureLevel,
    ChunkClaims claims) {
  /** Creates the options of a scan whose result any release can read. */
  public ScanOptions(
      boolean pruning, long maxResultBytes, MemoryBudget memory, ResourceAccount account) {
    this(pruning, maxResultBytes, memory, account, false, 0, ChunkClaims.ALL);
  }

  /** Creates the options of a scan that belongs to no user. */
  public ScanOptions(boolean pruning, long maxResultBytes, MemoryBudget memory) {
    this(pruning, maxResultBytes, memory, new ResourceAccount(WorkloadGroup.DEFAULT));
  }
}
