package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.CatalogProtocol.ClientLease;
import dev.skipline.catalog.NodeReport;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.PendingRestore;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The positions and writes that catalog clients are using. It lives in the leader's memory, so a
 * new leader assumes that everything is in use until clients have had time to renew. A wrong expiry
 * can fail a query or a load, but cannot change an answer.
 */
final class LeaseTable {
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private record Lease(long position, long renewedNanos, @Nullable NodeReport report) {}

  private final long createdNanos = System.nanoTime();
  private final Map<Long, Lease> leasesByClient = new ConcurrentHashMap<>();
  private final Map<Long, Long> renewedNanosByWrite = new ConcurrentHashMap<>();

  void renewLease(ClientLease lease) {
    long now = System.nanoTime();
    leasesByClient.compute(
        lease.clientId(),
        (_, previous) ->
            new Lease(
                lease.position(),
                now,
                lease.report() != null || previous == null ? lease.report() : previous.report()));
    lease.openWriteIds().forEach(writeId -> renewedNanosByWrite.put(writeId, now));
  }

  /** Returns the oldest position that a client may read; {@code state} must be read beforehand. */
  long findOldestPosition(CatalogState state) {
    leasesByClient.values().removeIf(lease -> isExpired(lease.renewedNanos()));
    return leasesByClient.values().stream()
        .mapToLong(Lease::position)
        .reduce(isExpired(createdNanos) ? state.position() : 0, Math::min);
  }

  /** Returns the latest report from each address that has renewed within {@code maxSilence}. */
  Collection<NodeReport> listBrokerReports(Duration maxSilence) {
    Map<String, NodeReport> reports = new TreeMap<>();
    for (Lease lease :
        leasesByClient.values().stream()
            .sorted(Comparator.comparingLong(Lease::renewedNanos))
            .toList()) {
      NodeReport report = lease.report();
      if (report != null && System.nanoTime() - lease.renewedNanos() < maxSilence.toNanos()) {
        reports.put(report.address().toString(), report);
      }
    }
    return reports.values();
  }

  List<Long> listExpiredWrites(CatalogState state) {
    renewedNanosByWrite.keySet().removeIf(state::isWriteClosed);
    Set<Long> restoreIds = PendingRestore.collectRestores(state).keySet();
    return state.openWrites().keySet().stream()
        .filter(writeId -> {
          long renewedNanos = renewedNanosByWrite.computeIfAbsent(writeId, _ -> System.nanoTime());
          return System.nanoTime() - renewedNanos
              > (restoreIds.contains(writeId)
                  ? PendingRestore.LEASE_DURATION.toNanos()
                  : LEASE_NANOS);
        })
        .toList();
  }

  private static boolean isExpired(long renewedNanos) {
    return System.nanoTime() - renewedNanos > LEASE_NANOS;
  }
}
