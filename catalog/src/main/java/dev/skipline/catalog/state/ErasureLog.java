package dev.skipline.catalog.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The erasures, and the brokers that they wait for.
 *
 * @param erasures those in progress and the latest complete ones, oldest first
 * @param brokers every broker that has run and was not removed, since its disk has a query log
 * @param restoreVersion the load version of the latest restore of a removal's rows below {@link
 *     RowConflicts#FEATURE_LEVEL}, or 0
 */
public record ErasureLog(List<Erasure> erasures, List<BrokerRecord> brokers, long restoreVersion) {
  static final ErasureLog EMPTY = new ErasureLog(List.of(), List.of(), 0);

  /**
   * The data directory of a broker.
   *
   * @param address where a broker last ran on it
   * @param clearedPosition it has no trace of the erasures that were purged up to this position
   */
  public record BrokerRecord(String directoryId, String address, long clearedPosition) {}

  ErasureLog withErasures(List<Erasure> changed) {
    return new ErasureLog(List.copyOf(changed), brokers, restoreVersion);
  }

  ErasureLog withBrokers(List<BrokerRecord> changed) {
    return new ErasureLog(erasures, List.copyOf(changed), restoreVersion);
  }

  public @Nullable BrokerRecord findBroker(String directoryId) {
    return brokers.stream()
        .filter(broker -> broker.directoryId.equals(directoryId))
        .findAny()
        .orElse(null);
  }

  /** Returns the latest {@link Erasure#purgePosition}, or 0. */
  public long getPurgePosition() {
    return erasures.stream().mapToLong(Erasure::purgePosition).max().orElse(0);
  }

  /** Returns the erasures whose rows the catalog's parts may still store. */
  List<Erasure> listPurging() {
    return erasures.stream().filter(erasure -> erasure.phase() == Erasure.Phase.PURGING).toList();
  }

  boolean isPurging(long tableId) {
    return listPurging().stream().anyMatch(erasure -> erasure.tableId() == tableId);
  }

  /** Returns the load version below which files may have erased rows, at {@code loadVersion}. */
  public long getCleanLoadVersion(long loadVersion) {
    return listPurging().isEmpty()
        ? erasures.stream().mapToLong(Erasure::cleanLoadVersion).max().orElse(0)
        : loadVersion + 1;
  }
}
