package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.CatalogProtocol.NodeContact;
import dev.skipline.catalog.NodeReport;
import dev.skipline.rpc.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** When each broker and storage node last called one member, in any Raft role. Thread-safe. */
public final class NodeContacts {
  /** Brokers do not deregister, so a stopped one is listed as down for this long. */
  private static final long RETENTION_NANOS = TimeUnit.HOURS.toNanos(1);

  private record Call(NodeAddress address, boolean isBroker, String zone, long receivedNanos) {}

  private final Map<NodeAddress, Call> lastCalls = new ConcurrentHashMap<>();

  public void recordBroker(NodeReport report) {
    lastCalls.put(
        report.address(), new Call(report.address(), true, report.zone(), System.nanoTime()));
  }

  public void recordStorageNode(NodeAddress address) {
    lastCalls.put(address, new Call(address, false, "", System.nanoTime()));
  }

  public List<NodeContact> listContacts() {
    long nowNanos = System.nanoTime();
    lastCalls.values().removeIf(call -> nowNanos - call.receivedNanos() > RETENTION_NANOS);
    return lastCalls.values().stream()
        .map(call ->
            new NodeContact(
                call.address(),
                call.isBroker(),
                call.zone(),
                TimeUnit.NANOSECONDS.toMillis(nowNanos - call.receivedNanos())))
        .toList();
  }
}
