package dev.skipline.broker.routing;

import com.google.common.collect.Multiset;
import dev.skipline.storage.part.StoredFile;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses replicas for one query. It prefers a file's home replica, whose page cache holds it, and
 * nodes that the query already uses, as long as their load is close to the lowest.
 */
public final class ReplicaChooser {
  private static final double AWAY_FROM_HOME_FACTOR = 1.1;
  private static final double NEW_NODE_FACTOR = 1.8;

  /** A large task loses more by a page cache miss than by a request; see journal/routing.md. */
  private static final double LARGE_TASK_ROWS = 200_000;

  /** Rows that are cheaper to scan read fewer bytes, and count for less. */
  private static final double TYPICAL_NANOS_PER_ROW = 5;

  private static final double MIN_ROW_WEIGHT = 0.4;

  static final double LARGE_AWAY_FROM_HOME_FACTOR = 1.5;
  private static final double LARGE_NEW_NODE_FACTOR = 1.2;

  /**
   * While data does not fit in memory, a read away from home costs a miss now and evicts other
   * data. The home replica is then preferred by this factor more.
   */
  private static final double COLD_AWAY_FROM_HOME_FACTOR = 50;

  /**
   * The requests that a small task must save by leaving its home, per unit of disk utilization. No
   * task saves more than one, so all stay at home once the disks are half busy.
   */
  private static final double MISS_REQUEST_COUNT = 2;

  /** With more, the saving is under a tenth of the scan, which is then faster on more nodes. */
  private static final double MAX_ROWS_PER_SAVED_REQUEST = 10 * LARGE_TASK_ROWS;

  private static final double AVOIDED_NODE_FACTOR = 1e4;

  /** Keeps a cost finite. */
  private static final int MAX_AVOIDANCE_COUNT = 32;

  /** Rows per core that one query can assign to a node before the node's cost has doubled. */
  private static final double DOUBLING_ROWS = 1 << 23;

  private static final class Candidate {
    final RoutedNode node;
    final double cost;
    final double diskUtilization;
    long assignedRows;

    /** Whether the query is expected to use the node, even if it has no task yet. */
    boolean isPlanned;

    /** Whether it is the home replica of one of the query's tasks. */
    boolean isHome;

    /** The small tasks that it holds, and their weight without those of planned nodes. */
    final List<SmallTask> smallTasks = new ArrayList<>(0);

    double uncoveredWeight;

    Candidate(RoutedNode node, double cost, double diskUtilization) {
      this.diskUtilization = diskUtilization;
      this.node = node;
      this.cost = cost;
    }

    /** With the first power of the cost, the nodes that hold most files would become hot spots. */
    double computeCoverCost() {
      return cost * cost * cost / uncoveredWeight;
    }
  }

  private static final class SmallTask {
    final StoredFile file;
    final long rowCount;
    boolean isCovered;

    SmallTask(StoredFile file, long rowCount) {
      this.file = file;
      this.rowCount = rowCount;
    }
  }

  private final Router router;
  private final Multiset<Integer> avoidedNodeIds;
  private final Int2ObjectMap<Candidate> candidates = new Int2ObjectOpenHashMap<>();
  private final long nowNanos = System.nanoTime();

  /** Whether small tasks leave a home that is not planned, even if their data is cold. */
  private boolean usesCover;

  /**
   * Creates a chooser that prefers the replicas that occur least often in {@code avoidedNodeIds}.
   */
  public ReplicaChooser(Router router, Multiset<Integer> avoidedNodeIds) {
    this.router = router;
    this.avoidedNodeIds = avoidedNodeIds;
  }

  /** Returns the row count by which to route a task. {@code nanosPerRow} is 0 if unknown. */
  public static long weighRows(long rowCount, double nanosPerRow) {
    return nanosPerRow == 0
        ? rowCount
        : (long) (rowCount * Math.clamp(nanosPerRow / TYPICAL_NANOS_PER_ROW, MIN_ROW_WEIGHT, 1));
  }

  /**
   * Plans a small set of nodes that holds the files of all small {@code tasks}, by greedy weighted
   * set cover. {@link #chooseReplica} then prefers them as it does nodes that already have a task.
   */
  public <T> void planCover(
      List<T> tasks, Function<T, StoredFile> getFile, ToLongFunction<T> getRowCount) {
    long smallRowCount =
        tasks.stream().mapToLong(getRowCount).filter(count -> count < LARGE_TASK_ROWS).sum();
    double minSavedCount = smallRowCount / MAX_ROWS_PER_SAVED_REQUEST;
    if (tasks.size() < 2 || minSavedCount > router.getNodeCount()) {
      return;
    }
    List<Candidate> largeTaskHomes = new ArrayList<>();
    List<SmallTask> smallTasks = new ArrayList<>();
    for (T task : tasks) {
      StoredFile file = getFile.apply(task);
      long rowCount = getRowCount.applyAsLong(task);
      if (rowCount < LARGE_TASK_ROWS) {
        smallTasks.add(new SmallTask(file, rowCount));
        addWeight(smallTasks.getLast(), 1);
      } else {
        Candidate home = findHome(file);
        if (home != null) {
          home.isHome = true;
          largeTaskHomes.add(home);
        }
      }
    }
    largeTaskHomes.forEach(this::addToCover);
    for (Candidate best = findBestCover(); best != null; best = findBestCover()) {
      addToCover(best);
    }
    usesCover = isCoverCheaper(smallTasks, minSavedCount);
    candidates.values().forEach(candidate -> candidate.isPlanned &= usesCover);
  }

  /** Compares the requests that the cover saves with the page cache misses that it risks. */
  private boolean isCoverCheaper(List<SmallTask> smallTasks, double minSavedCount) {
    double movedWeight = 0;
    for (SmallTask task : smallTasks) {
      Candidate home = findHome(task.file);
      if (home != null) {
        home.isHome = true;
        movedWeight += home.isPlanned ? 0 : 1 + task.rowCount / LARGE_TASK_ROWS;
      }
    }
    int savedCount = 0;
    double utilizationSum = 0;
    for (Candidate candidate : candidates.values()) {
      savedCount += (candidate.isHome ? 1 : 0) - (candidate.isPlanned ? 1 : 0);
      utilizationSum += candidate.diskUtilization;
    }
    return savedCount > MISS_REQUEST_COUNT * movedWeight * utilizationSum / candidates.size()
        && savedCount >= minSavedCount;
  }

  private @Nullable Candidate findHome(StoredFile file) {
    return file.replicas().isEmpty()
        ? null
        : findCandidate(file.replicas().get(file.getHomeIndex()));
  }

  /** Adds a task to its replicas' weights if {@code sign} is 1, and removes it if it is -1. */
  private void addWeight(SmallTask task, int sign) {
    List<Integer> replicas = task.file.replicas();
    int homeIndex = task.file.getHomeIndex();
    for (int i = 0; i < replicas.size(); i++) {
      Candidate candidate = findCandidate(replicas.get(i));
      if (candidate != null) {
        candidate.uncoveredWeight += sign * (i == homeIndex ? 1 : 1 / AWAY_FROM_HOME_FACTOR);
        if (sign > 0) {
          candidate.smallTasks.add(task);
        }
      }
    }
  }

  private void addToCover(Candidate candidate) {
    candidate.isPlanned = true;
    for (SmallTask task : candidate.smallTasks) {
      if (!task.isCovered) {
        task.isCovered = true;
        addWeight(task, -1);
      }
    }
    candidate.smallTasks.clear();
  }

  /** Returns the node with the least cost per uncovered task, or null if all are covered. */
  private @Nullable Candidate findBestCover() {
    Candidate best = null;
    for (Candidate candidate : candidates.values()) {
      // The weight of a node without tasks is a rounding error.
      if (candidate.uncoveredWeight > 0.5
          && (best == null || candidate.computeCoverCost() < best.computeCoverCost())) {
        best = candidate;
      }
    }
    return best;
  }

  /**
   * Returns the node that should read {@code rowCount} rows of {@code file}, or null if none is
   * left.
   */
  public @Nullable RoutedNode chooseReplica(StoredFile file, long rowCount, IntPredicate excluded) {
    Candidate home = findHome(file);
    boolean followsCover =
        usesCover && rowCount < LARGE_TASK_ROWS && (home == null || !home.isPlanned);
    double size = followsCover ? 0 : Math.min(1, rowCount / LARGE_TASK_ROWS);
    double awayFactor = AWAY_FROM_HOME_FACTOR * (1 - size) + LARGE_AWAY_FROM_HOME_FACTOR * size;
    awayFactor *= followsCover ? 1 : computeColdFactor(file, home);
    double newNodeFactor = NEW_NODE_FACTOR * (1 - size) + LARGE_NEW_NODE_FACTOR * size;
    Candidate best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    int homeIndex = file.getHomeIndex();
    for (int i = 0; i < file.replicas().size(); i++) {
      Integer nodeId = file.replicas().get(i);
      Candidate candidate = excluded.test(nodeId) ? null : findCandidate(nodeId);
      // Asking a lost node would only delay the error. The cost may predate the node's last probe.
      if (candidate == null || candidate.node.isLost()) {
        continue;
      }
      double cost =
          candidate.cost
              * (i == homeIndex ? 1 : awayFactor)
              * (candidate.assignedRows == 0 && !(candidate.isPlanned && size < 1)
                  ? newNodeFactor
                  : 1 + candidate.assignedRows / DOUBLING_ROWS / candidate.node.getCoreCount());

      if (best == null || cost < bestCost) {
        best = candidate;
        bestCost = cost;
      }
    }
    if (best == null) {
      return null;
    }
    best.assignedRows += Math.max(1, rowCount);
    return best.node;
  }

  private double computeColdFactor(StoredFile file, @Nullable Candidate home) {
    double utilization = 0;
    for (Integer nodeId : file.replicas()) {
      Candidate candidate = findCandidate(nodeId);
      utilization = Math.max(utilization, candidate == null ? 0 : candidate.diskUtilization);
    }
    if (utilization == 0) {
      return 1;
    }
    // The files that make their home a hot spot are worth a second cached copy.
    if (home != null && home.node.isShortOfCpu(utilization)) {
      return 1;
    }
    return 1
        + (COLD_AWAY_FROM_HOME_FACTOR - 1)
            * Math.min(1, utilization / RoutingPolicy.COLD_DISK_UTILIZATION);
  }

  private @Nullable Candidate findCandidate(int nodeId) {
    Candidate candidate = candidates.get(nodeId);
    if (candidate == null) {
      candidate = createCandidate(nodeId);
      if (candidate != null) {
        candidates.put(nodeId, candidate);
      }
    }
    return candidate;
  }

  private @Nullable Candidate createCandidate(int nodeId) {
    RoutedNode node = router.findNode(nodeId);
    return node == null
        ? null
        : new Candidate(
            node,
            node.estimateCost(nowNanos) * getAvoidanceFactor(nodeId),
            node.getDiskUtilization(nowNanos));
  }

  private double getAvoidanceFactor(int nodeId) {
    int count = avoidedNodeIds.count(nodeId);
    return count == 0 ? 1 : Math.pow(AVOIDED_NODE_FACTOR, Math.min(count, MAX_AVOIDANCE_COUNT));
  }
}
