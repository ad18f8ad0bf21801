package dev.skipline.engine.scan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.WorkloadGroup;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds a number of active scans. A statement's size is often unknown when its scan arrives, so an
 * arrival at the limit displaces the largest scan, and is refused only if none is far larger.
 * Thread-safe.
 */
final class ScanLimit {
  /** A smaller scan ends soon, and may be the largest only because it is the one that runs. */
  private static final long MIN_DISPLACED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Keeps scans of about equal size from displacing each other. */
  private static final int MIN_DISPLACED_RATIO = 2;

  private final int maxCount;
  private final String description;

  // Guarded by this.
  private final Set<ScanJob> jobs = new HashSet<>();
  private final Multiset<WorkloadGroup> groups = HashMultiset.create();

  /** {@code description} follows "N scans" in the error message. */
  ScanLimit(int maxCount, String description) {
    this.maxCount = maxCount;
    this.description = description;
  }

  /** Adds {@code arrival}. At the limit, aborts it or another job with INSUFFICIENT_RESOURCES. */
  void addJob(ScanJob arrival) {
    ScanJob victim;
    synchronized (this) {
      jobs.add(arrival);
      groups.add(arrival.getAccount().getGroup());
      if (jobs.size() <= maxCount) {
        return;
      }
      victim = selectVictim(arrival);
      removeJob(victim);
    }
    victim.abortScan(
        SqlException.of(
            SqlState.INSUFFICIENT_RESOURCES,
            "storage node is overloaded: %d scans %s",
            maxCount,
            description));
  }

  synchronized void removeJob(ScanJob job) {
    if (jobs.remove(job)) {
      groups.remove(job.getAccount().getGroup());
    }
  }

  synchronized List<ScanJob> listJobs() {
    return List.copyOf(jobs);
  }

  private ScanJob selectVictim(ScanJob arrival) {
    ScanJob victim = arrival;
    double maxRank =
        MIN_DISPLACED_RATIO * computeRank(arrival, computeSizeNanos(arrival.getAccount()));
    for (ScanJob job : jobs) {
      long sizeNanos = computeSizeNanos(job.getAccount());
      if (sizeNanos >= MIN_DISPLACED_NANOS && computeRank(job, sizeNanos) > maxRank) {
        victim = job;
        maxRank = computeRank(job, sizeNanos);
      }
    }
    return victim;
  }

  /** The scans of a group rank higher the more of them it has per weight. */
  private double computeRank(ScanJob job, long sizeNanos) {
    WorkloadGroup group = job.getAccount().getGroup();
    return (double) sizeNanos * groups.count(group) / group.weight();
  }

  private static long computeSizeNanos(ResourceAccount account) {
    return account.getSizeNanos() + account.estimateDiskSizeNanos();
  }
}
