package dev.skipline.cli.local;

import dev.skipline.server.node.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The content of a local cluster's {@code cluster.json}. */
record ClusterLayout(List<LocalNode> nodes, List<String> jvmOptions, List<String> serverOptions) {
  static final ClusterLayout EMPTY = new ClusterLayout(List.of(), List.of(), List.of());

  private static final int ZONE_COUNT = 3;
  private static final int DEFAULT_STORAGE_NODE_COUNT = 6;

  List<LocalNode> listNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** The catalog uses the value that it gets at its first start. */
  int getReplicaCount() {
    return Math.min(ZONE_COUNT, listNodes(Role.STORAGE).size());
  }

  /** Returns this layout with the nodes and settings that {@code options} adds. */
  ClusterLayout applyOptions(ClusterOptions options) throws IOException {
    PortAllocator ports = new PortAllocator(options.firstNodePort(), nodes);
    ports.reservePort(options.sqlPort());
    List<LocalNode> updated = new ArrayList<>();
    for (Role role : Role.values()) {
      List<LocalNode> existing = listNodes(role);
      int nodeCount = chooseNodeCount(role, existing.size(), options);
      for (int index = 0; index < nodeCount; index++) {
        LocalNode node =
            index < existing.size() ? existing.get(index) : createNode(role, index, ports);
        if (role == Role.BROKER && options.sqlPort() != 0) {
          if (index == 0) {
            node = replaceSqlPort(node, options.sqlPort());
          } else if (index >= existing.size()) {
            node = replaceSqlPort(node, ports.allocatePorts(options.sqlPort(), 1));
          }
        }
        updated.add(node);
      }
    }
    ClusterLayout layout =
        new ClusterLayout(
            updated,
            options.jvmOptions().isEmpty() ? jvmOptions : options.jvmOptions(),
            options.serverOptions().isEmpty() ? serverOptions : options.serverOptions());
    layout.checkOptionPrefixes(layout.jvmOptions);
    layout.checkOptionPrefixes(layout.serverOptions);
    return layout;
  }

  /** Returns the entries of {@code options} that apply to {@code node}, without their prefixes. */
  static List<String> selectOptions(List<String> options, LocalNode node) {
    return options.stream()
        .map(option -> option.replaceFirst("^(" + node.role() + "|" + node.id() + "):", ""))
        .filter(option -> option.startsWith("-"))
        .toList();
  }

  /**
   * Returns the server options of {@code node}. Its own override its role's, and those the rest.
   */
  List<String> selectServerOptions(LocalNode node) {
    List<String> selected = new ArrayList<>();
    for (String prefix : List.of("-", node.role() + ":", node.id() + ":")) {
      overrideOptions(
          selected,
          selectOptions(
              serverOptions.stream().filter(option -> option.startsWith(prefix)).toList(), node));
    }
    return selected;
  }

  /** Appends {@code overrides} and removes the options of their names, which must not repeat. */
  static void overrideOptions(List<String> options, List<String> overrides) {
    List<String> names = overrides.stream().map(ClusterLayout::getOptionName).toList();
    options.removeIf(option -> names.contains(getOptionName(option)));
    options.addAll(overrides);
  }

  private static String getOptionName(String option) {
    return option.replaceFirst("=.*", "");
  }

  private void checkOptionPrefixes(List<String> options) {
    for (String option : options) {
      if (nodes.stream().allMatch(node -> selectOptions(List.of(option), node).isEmpty())) {
        throw new IllegalArgumentException(
            "option \"" + option + "\" must have the form -FLAG, ROLE:-FLAG or NODE_ID:-FLAG");
      }
    }
  }

  private static int chooseNodeCount(Role role, int existingCount, ClusterOptions options) {
    int requestedCount =
        switch (role) {
          case CATALOG -> ZONE_COUNT;
          case BROKER -> options.brokerCount();
          case STORAGE -> options.storageNodeCount();
        };
    if (requestedCount == 0) {
      int defaultCount = role == Role.STORAGE ? DEFAULT_STORAGE_NODE_COUNT : 1;
      return existingCount > 0 ? existingCount : defaultCount;
    }

    if (requestedCount < existingCount) {
      throw new IllegalArgumentException(
          "the cluster has "
              + existingCount
              + " "
              + role
              + " nodes and cannot shrink to "
              + requestedCount);
    }
    return requestedCount;
  }

  private static LocalNode createNode(Role role, int index, PortAllocator ports) {
    int port = ports.allocateNodePorts();
    return new LocalNode(
        role + "-" + (index + 1),
        role,
        "zone-" + (index % ZONE_COUNT + 1),
        port,
        port + 1,
        role == Role.BROKER ? port + 2 : 0);
  }

  private static LocalNode replaceSqlPort(LocalNode node, int sqlPort) throws IOException {
    if (sqlPort != node.sqlPort() && !PortAllocator.isPortFree(sqlPort)) {
      throw new IOException("port " + sqlPort + " is in use");
    }
    return new LocalNode(
        node.id(), node.role(), node.zone(), node.rpcPort(), node.httpPort(), sqlPort);
  }
}
