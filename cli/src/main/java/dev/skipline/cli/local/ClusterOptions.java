package dev.skipline.cli.local;

import java.util.List;

/**
 * Requested settings of a local cluster. Zero or an empty list keeps the setting of an existing
 * cluster and selects the default for a new one. Options are added to the saved ones.
 *
 * @param sqlPort the PostgreSQL port of the first broker
 * @param firstNodePort where the search for the other free ports begins
 * @param jvmOptions JVM flags; a prefix such as {@code storage:} or {@code storage-2:} limits one
 *     to a role or a node
 * @param serverOptions options of the {@code server} command, with the same optional prefix
 */
public record ClusterOptions(
    int storageNodeCount,
    int brokerCount,
    int sqlPort,
    int firstNodePort,
    List<String> jvmOptions,
    List<String> serverOptions) {
  private static final int MAX_NODE_COUNT = 1000;
  private static final int MAX_PORT = 65_535;

  public ClusterOptions {
    checkRange("the storage node count", storageNodeCount, MAX_NODE_COUNT);
    checkRange("the broker count", brokerCount, MAX_NODE_COUNT);
    checkRange("the SQL port", sqlPort, MAX_PORT);
    checkRange("the first node port", firstNodePort, MAX_PORT);
  }

  private static void checkRange(String name, int value, int maximum) {
    if (value < 0 || value > maximum) {
      throw new IllegalArgumentException(
          name + " must be between 1 and " + maximum + ", not " + value);
    }
  }
}
