package dev.skipline.benchmark.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.benchmark.driver.ConnectionPool;
import dev.skipline.server.client.ConnectionUrl;
import dev.skipline.server.node.Role;
import dev.skipline.server.node.ServerCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Three catalog members, two brokers and six storage nodes on virtual hosts. */
final class VirtualCluster {
  static final int SQL_PORT = 5433;
  private static final int REPLICA_COUNT = 3;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  private final VirtualNetwork network = new VirtualNetwork();
  private final List<VirtualHost> hosts = new ArrayList<>();
  private final String password = UUID.randomUUID().toString();
  private final String secret = UUID.randomUUID().toString();

  VirtualCluster(Path outputDirectory) throws IOException {
    for (Role role : Role.values()) {
      int hostCount =
          switch (role) {
            case CATALOG -> 3;
            case BROKER -> 2;
            case STORAGE -> 6;
          };
      for (int number = 1; number <= hostCount; number++) {
        hosts.add(new VirtualHost(role, number, outputDirectory, network));
      }
    }
  }

  VirtualNetwork getNetwork() {
    return network;
  }

  List<VirtualHost> listHosts() {
    return hosts;
  }

  List<VirtualHost> listHosts(Role role) {
    return hosts.stream().filter(host -> host.getRole() == role).toList();
  }

  List<ConnectionUrl> listUrls() {
    return listHosts(Role.BROKER).stream()
        .map(broker ->
            ConnectionUrl.parse(
                "postgresql://%s:%s@%s:%d/skipline"
                    .formatted(ServerCommand.ADMIN_USER, password, broker.getAddress(), SQL_PORT)))
        .toList();
  }

  void startHost(VirtualHost host) throws IOException {
    host.startProcess(
        listHosts(Role.CATALOG).stream()
            .map(VirtualHost::getAddress)
            .collect(Collectors.joining(",")),
        Map.of("SKIPLINE_SECRET", secret, "SKIPLINE_ADMIN_PASSWORD", password));
  }

  VirtualHost findLeader() throws SQLException {
    String address =
        requireNonNull(
            executeSql(
                    listUrls().getFirst(),
                    "SELECT address FROM system.nodes WHERE state = 'leader'")
                .getFirst()
                .getFirst());
    return hosts.stream()
        .filter(host -> address.startsWith(host.getAddress() + ":"))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Waits until every host but {@code absentHosts} serves, and every live file has three intact
   * copies on their disks. The disks are read directly, whatever the catalog reports.
   */
  void awaitRecovery(List<VirtualHost> absentHosts)
      throws IOException, InterruptedException, TimeoutException {
    long deadline = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    List<VirtualHost> presentHosts =
        hosts.stream().filter(host -> !absentHosts.contains(host)).toList();
    for (Optional<String> problem = findProblem(presentHosts);
        problem.isPresent();
        problem = findProblem(presentHosts)) {
      if (System.nanoTime() > deadline || presentHosts.stream().anyMatch(VirtualHost::hasCrashed)) {
        throw new TimeoutException(
            problem.get()
                + "; exited: "
                + presentHosts.stream().filter(VirtualHost::hasCrashed).toList());
      }
      Thread.sleep(250);
    }
  }

  private Optional<String> findProblem(List<VirtualHost> presentHosts) throws IOException {
    List<VirtualHost> unreadyHosts = presentHosts.stream().filter(host -> !host.isReady()).toList();
    if (!unreadyHosts.isEmpty()) {
      return Optional.of("not ready: " + unreadyHosts);
    }
    try {
      for (ConnectionUrl url : listUrls()) {
        var nodes =
            executeSql(
                url,
                "SELECT DISTINCT address FROM system.nodes WHERE state IN ('up', 'leader', 'follower')");
        if (nodes.size() != presentHosts.size()) {
          return Optional.of("the catalog reports these nodes as serving: " + nodes);
        }
      }
      var segments =
          executeSql(listUrls().getFirst(), "SELECT part_id, segment_id FROM system.segments");
      Multiset<String> copies = HashMultiset.create();
      for (VirtualHost host : presentHosts) {
        copies.addAll(
            host.getRole() == Role.STORAGE ? host.getDisk().listIntactFileIds() : List.of());
      }
      return segments.stream()
          .flatMap(List::stream)
          .filter(id -> copies.count(id) < REPLICA_COUNT)
          .findAny()
          .map(id -> "file " + id + " has " + copies.count(id) + " intact copies");
    } catch (SQLException failure) {
      return Optional.of(failure.toString());
    }
  }

  private static List<List<@Nullable String>> executeSql(ConnectionUrl url, String sql)
      throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("socketTimeout", "30");
    try (Connection connection = url.connect(properties)) {
      return ConnectionPool.executeSql(connection, sql);
    }
  }
}
