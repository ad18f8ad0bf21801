package dev.skipline.core.task;

import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Overload} of a node from the unfinished work of all brokers' statements. Like
 * the schedulers, it shares a resource among groups by weight, and serves a group's smallest
 * statement first. See journal/admission.md.
 */
public final class Backlog {
  /** The limit, as the time that it takes to serve the work. */
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** A pause serves nothing, but must not make the limit collapse. */
  private static final double MIN_SERVICE_SHARE = 0.2;

  /** Estimates alone prove no overload: a statement must also have waited this long. */
  public static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the size of a report. */
  private static final int MAX_GROUP_CUTOFF_COUNT = 16;

  /**
   * One statement's demand for a resource of this node.
   *
   * @param rankNanos the size from which a new statement would be served after it
   * @param waitNanos the time for which it has waited for the resource
   */
  record Demand(
      WorkloadGroup group, long sizeNanos, long rankNanos, long remainingNanos, long waitNanos) {}

  private record GroupDemand(WorkloadGroup group, List<Demand> demands, double nanosPerWeight) {
    static GroupDemand of(List<Demand> demands) {
      WorkloadGroup group = demands.getFirst().group;
      return new GroupDemand(group, demands, sumRemainingNanos(demands) / group.weight());
    }
  }

  private Backlog() {}

  /**
   * Returns null if the cores are not overloaded.
   *
   * @param accounts has one account of each running statement
   * @param maxLongCount the number of long statements that fills the limit, however small they are
   */
  public static @Nullable Overload findCpuOverload(
      List<ResourceAccount> accounts, CpuScheduler scheduler, int maxLongCount) {
    double share = Math.clamp(scheduler.getBacklogServiceShare(), MIN_SERVICE_SHARE, 1);
    long limitNanos = (long) (share * LIMIT_NANOS * scheduler.getCoreCount());
    return findOverload(
        accounts.stream()
            .map(account ->
                new Demand(
                    account.getGroup(),
                    account.getSizeNanos(),
                    scheduler.computeAgedSize(account),
                    Math.max(
                        account.estimateRemainingNanos(),
                        scheduler.isLongRequest(account) ? limitNanos / maxLongCount : 0),
                    account.getCpuWait().getNanos() + account.getAdmissionWait().getNanos()))
            .toList(),
        limitNanos);
  }

  /** Returns null if the disk is not overloaded. */
  public static @Nullable Overload findDiskOverload(List<ResourceAccount> accounts) {
    return findOverload(
        accounts.stream()
            .map(account -> {
              TaskUsage usage = account.getUsage();
              long sizeNanos = usage.diskNanos() + usage.remainingDiskNanos();
              return new Demand(
                  account.getGroup(),
                  sizeNanos,
                  sizeNanos,
                  usage.remainingDiskNanos(),
                  usage.diskWaitNanos());
            })
            .toList(),
        LIMIT_NANOS);
  }

  static @Nullable Overload findOverload(List<Demand> allDemands, long limitNanos) {
    List<Demand> demands =
        allDemands.stream()
            .filter(demand -> !demand.group.equals(WorkloadGroup.BACKGROUND))
            .toList();
    if (sumRemainingNanos(demands) <= limitNanos
        || demands.stream().noneMatch(demand -> demand.waitNanos >= MIN_WAIT_NANOS)) {
      return null;
    }
    List<GroupDemand> groups =
        demands.stream().collect(groupingBy(Demand::group)).values().stream()
            .map(GroupDemand::of)
            .sorted(Comparator.comparingDouble(GroupDemand::nanosPerWeight))
            .toList();
    var common = new Overload(limitNanos, divideLimit(groups, limitNanos), Map.of());
    Map<String, Long> cutoffs = new HashMap<>();
    for (GroupDemand group : groups.reversed()) {
      Demand late = cutoffs.size() < MAX_GROUP_CUTOFF_COUNT ? findFirstLate(group, common) : null;
      if (late != null && !common.exceedsCutoff(late.group, late.rankNanos)) {
        cutoffs.put(late.group.name(), late.rankNanos);
      }
    }
    return new Overload(limitNanos, common.nanosPerWeight(), Map.copyOf(cutoffs));
  }

  private static double sumRemainingNanos(List<Demand> demands) {
    return demands.stream().mapToDouble(Demand::remainingNanos).sum();
  }

  /** Returns the max-min fair share per weight. {@code groups} ascend by demand per weight. */
  private static double divideLimit(List<GroupDemand> groups, long limitNanos) {
    double freeNanos = (double) limitNanos;
    long weight = groups.stream().mapToLong(group -> group.group.weight()).sum();
    for (GroupDemand group : groups.subList(0, groups.size() - 1)) {
      if (group.nanosPerWeight > freeNanos / weight) {
        break;
      }
      freeNanos -= group.nanosPerWeight * group.group.weight();
      weight -= group.group.weight();
    }
    return freeNanos / weight;
  }

  /** Returns the first statement of {@code group} that the preceding ones make late. */
  private static @Nullable Demand findFirstLate(GroupDemand group, Overload overload) {
    double precedingNanos = 0;
    for (Demand demand :
        group.demands.stream().sorted(Comparator.comparingLong(Demand::rankNanos)).toList()) {
      if (overload.isLate(group.group, demand.sizeNanos, precedingNanos)) {
        return demand;
      }
      precedingNanos += (double) demand.remainingNanos;
    }
    return null;
  }
}
