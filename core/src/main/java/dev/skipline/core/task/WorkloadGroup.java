package dev.skipline.core.task;

/**
 * The unit among which every node shares CPU, memory, disk reads and admission. A user who is in no
 * named group is a group of its own.
 *
 * @param weight the share of a contended resource, relative to the other groups that use it
 * @param memoryPercent the most of a node's query memory that the group may hold
 */
public record WorkloadGroup(String name, int weight, int memoryPercent) {
  public static final int DEFAULT_WEIGHT = 100;

  /** Work that no user's statement waits for. A named group's name has no colon. */
  public static final WorkloadGroup BACKGROUND = new WorkloadGroup("system:background", 5, 100);

  /** Work that is done for no particular user. */
  public static final WorkloadGroup DEFAULT =
      new WorkloadGroup("system:default", DEFAULT_WEIGHT, 100);

  /** Returns the group that has {@code userName} as its only member. */
  public static WorkloadGroup ofUser(String userName) {
    return new WorkloadGroup("user:" + userName, DEFAULT_WEIGHT, 100);
  }
}
