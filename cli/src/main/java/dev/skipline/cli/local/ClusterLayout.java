package dev.skipline.cli.local;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.server.node.Role;
import dev.skipline.server.node.ServerCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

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

  /**
   * Returns this layout with the nodes and settings that {@code options} adds.
   *
   * @param isRemoved tells the drained nodes, which a requested node count may leave out
   */
  ClusterLayout applyOptions(ClusterOptions options, Predicate<LocalNode> isRemoved)
      throws IOException {
    PortAllocator ports = new PortAllocator(options.firstNodePort(), nodes);
    ports.reservePort(options.sqlPort());
    List<LocalNode> updated = new ArrayList<>();
    for (Role role : Role.values()) {
      List<LocalNode> existing = listNodes(role);
      int memberCount = (int) existing.stream().filter(isRemoved.negate()).count();
      int nodeCount = Math.max(existing.size(), chooseNodeCount(role, memberCount, options));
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
            mergeJvmOptions(jvmOptions, options.jvmOptions()),
            mergeOptions(
                serverOptions, options.serverOptions(), ClusterLayout::getServerOptionKey));
    layout.checkOptionPrefixes(layout.jvmOptions);
    layout.checkOptionPrefixes(layout.serverOptions);
    for (String option : options.serverOptions()) {
      checkArgument(
          findServerOption(option) != null,
          "option \"%s\" is not an option of the server command",
          getOptionName(option));
    }
    return layout;
  }

  /**
   * Returns the entries of {@code saved} whose keys {@code added} lacks, and then {@code added}.
   */
  private static List<String> mergeOptions(
      List<String> saved, List<String> added, UnaryOperator<String> getKey) {
    List<String> addedKeys = added.stream().map(getKey).toList();
    return Stream.concat(
            saved.stream().filter(option -> !addedKeys.contains(getKey.apply(option))),
            added.stream())
        .toList();
  }

  /** Unlock flags come first, since the JVM needs them before the flags that they unlock. */
  static List<String> mergeJvmOptions(List<String> saved, List<String> added) {
    return mergeOptions(saved, added, ClusterLayout::getJvmOptionKey).stream()
        .sorted(Comparator.comparing(option -> !option.matches(".*-XX:[+-]Unlock.*")))
        .toList();
  }

  /** Omits the value of a size, -XX flag or property. All collectors have the same key. */
  private static String getJvmOptionKey(String option) {
    return option
        .replaceFirst("-XX:\\+Use\\w+GC$", "-XX:+UseGC")
        .replaceFirst("^((?:\\w[\\w-]*:)?-(?:Xm[nsx]|Xss|XX:\\w+=|D[^=]+)).*", "$1");
  }

  /** A further value of a repeatable option, such as a drive, replaces no other. */
  private static String getServerOptionKey(String option) {
    OptionSpec spec = findServerOption(option);
    return spec != null && spec.isMultiValue() ? option : getOptionName(option);
  }

  private static @Nullable OptionSpec findServerOption(String option) {
    return CommandSpec.forAnnotatedObject(new ServerCommand())
        .optionsMap()
        .get(getOptionName(option).replaceFirst(".*:", ""));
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
              + requestedCount
              + (role == Role.STORAGE
                  ? "; run \"admin drain\" and \"cluster restart\" first"
                  : ""));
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
