package dev.skipline.planner.database;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.core.task.WorkloadGroup;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The settings, memory, figures and cancellation of one running statement. */
public final class QueryContext {
  /** Any 24 hours lie within two UTC days. */
  public static final int MAX_NARROW_DAY_COUNT = 2;

  private final boolean pruningEnabled;
  private final boolean cacheEnabled;
  private final MemoryBudget memory;
  private MemoryBudget sessionMemory;
  private final QueryStatistics statistics;
  private final Queue<String> notices = new ConcurrentLinkedQueue<>();
  private final Cancellation cancellation = new Cancellation();
  private final RowReadLimit rowReadLimit = new RowReadLimit(cancellation);
  private final SnapshotValidation validation;
  private final long startNanos = System.nanoTime();
  private volatile long timeoutMillis;
  private final ResourceAccount account;
  private final Set<Authorization> authorizations = ConcurrentHashMap.newKeySet();
  private volatile @Nullable String userName;
  private final AtomicInteger maxScannedDayCount = new AtomicInteger();
  private final Queue<Long> expectedNanos = new ConcurrentLinkedQueue<>();
  private volatile Consumer<TaskUsage> usageListener = _ -> {};
  private volatile boolean hasReturnedRows;

  public QueryContext(boolean pruningEnabled, boolean cacheEnabled, MemoryBudget memory) {
    this(pruningEnabled, cacheEnabled, memory, 0, WorkloadGroup.DEFAULT);
  }

  /** The creator enforces {@code timeoutMillis}, which is 0 for none, through {@link #cancel}. */
  public QueryContext(
      boolean pruningEnabled,
      boolean cacheEnabled,
      MemoryBudget memory,
      long timeoutMillis,
      WorkloadGroup group) {
    account = new ResourceAccount(group);
    statistics = new QueryStatistics(account::getCpuNanos);
    validation = new SnapshotValidation(cancellation, statistics.getElapsedTime());
    this.timeoutMillis = timeoutMillis;
    this.pruningEnabled = pruningEnabled;
    this.cacheEnabled = pruningEnabled && cacheEnabled;
    this.memory = memory;
    sessionMemory = memory;
  }

  public boolean isPruningEnabled() {
    return pruningEnabled;
  }

  public boolean isCacheEnabled() {
    return cacheEnabled;
  }

  public MemoryBudget getMemory() {
    return memory;
  }

  /** Returns the budget for what outlives the statement; {@link #getMemory} without a session. */
  public MemoryBudget getSessionMemory() {
    return sessionMemory;
  }

  public void setSessionMemory(MemoryBudget budget) {
    sessionMemory = budget;
  }

  /** Returns the statement's workload group and its use of this node. */
  public ResourceAccount getAccount() {
    return account;
  }

  /** Returns the user whose statement this is; null for background work. */
  public @Nullable String getUserName() {
    return userName;
  }

  public void setUserName(String userName) {
    this.userName = userName;
  }

  /** Returns what the catalog checks when it applies a change of this statement. */
  public List<Authorization> listAuthorizations() {
    return List.copyOf(authorizations);
  }

  public void addAuthorization(Authorization authorization) {
    authorizations.add(authorization);
  }

  /**
   * Runs {@code change} with only the {@code selected} authorizations, which may be those of
   * earlier statements. Those that it adds do not outlast it.
   */
  public void runAuthorized(List<Authorization> selected, Runnable change) {
    List<Authorization> others = listAuthorizations();
    authorizations.clear();
    authorizations.addAll(selected);
    try {
      change.run();
    } finally {
      authorizations.clear();
      authorizations.addAll(others);
    }
  }

  /** Adds a message for the client that is not an error. */
  public void addNotice(String message) {
    notices.add(message);
  }

  public List<String> listNotices() {
    return List.copyOf(notices);
  }

  public QueryStatistics getStatistics() {
    return statistics;
  }

  /** Returns the time to the statement's deadline, or {@link TaskContext#NO_DEADLINE}. */
  public long getRemainingMillis() {
    long limitMillis = timeoutMillis;
    return limitMillis == 0
        ? TaskContext.NO_DEADLINE
        : Math.max(0, limitMillis - getElapsedMillis());
  }

  /** Sets the deadline of later requests. {@code remainingMillis} is 0 for none. */
  public void resetDeadline(long remainingMillis) {
    timeoutMillis = remainingMillis == 0 ? 0 : getElapsedMillis() + remainingMillis;
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Returns what a request sent now carries. */
  public TaskContext createTaskContext() {
    return new TaskContext(
        statistics.getQueryId(),
        account.getGroup(),
        getRemainingMillis(),
        SemanticsVersion.CURRENT,
        getUsedNanos(),
        expectedNanos.stream().reduce(0L, Math::max),
        isNarrow(),
        System.nanoTime() - startNanos);
  }

  /** Returns {@link TaskContext#isNarrow}. */
  public boolean isNarrow() {
    int dayCount = maxScannedDayCount.get();
    return dayCount > 0 && dayCount <= MAX_NARROW_DAY_COUNT;
  }

  /** Records that one scan reads parts of {@code dayCount} days. */
  public void recordScannedDays(int dayCount) {
    maxScannedDayCount.accumulateAndGet(dayCount, Math::max);
  }

  /** Returns {@link TaskContext#usedNanos}. */
  public long getUsedNanos() {
    return statistics.getCount(QueryStatistics.Counter.STORAGE_CPU_NANOS)
        / Math.max(1, statistics.getContactedNodeCount());
  }

  /** Returns {@link #getUsedNanos} plus what the nodes predict for the running requests. */
  public long getProjectedNanos() {
    return getUsedNanos()
        + statistics.getRemainingCpuNanos() / Math.max(1, statistics.getContactedNodeCount());
  }

  /** Raises {@link TaskContext#expectedNanos} to {@code nanos}, until it is removed. */
  public void addExpectedNanos(long nanos) {
    expectedNanos.add(nanos);
  }

  public void removeExpectedNanos(long nanos) {
    expectedNanos.remove(nanos);
  }

  /** Replaces the receiver of {@link #recordUsage}, which must not block. */
  public void setUsageListener(Consumer<TaskUsage> listener) {
    usageListener = listener;
  }

  /** Takes a node's report on one of the statement's requests, on any thread. */
  public void recordUsage(TaskUsage usage) {
    rowReadLimit.checkReportedRows(statistics.getCount(QueryStatistics.Counter.ROWS_READ));
    usageListener.accept(usage);
  }

  public RowReadLimit getRowReadLimit() {
    return rowReadLimit;
  }

  public SnapshotValidation getValidation() {
    return validation;
  }

  public boolean hasReturnedRows() {
    return hasReturnedRows;
  }

  public void markRowsReturned() {
    hasReturnedRows = true;
  }

  public Cancellation getCancellation() {
    return cancellation;
  }

  /** Runs {@code work} with this statement's {@link Cancellation} and {@link TaskMemory}. */
  public <T extends @Nullable Object> T callBound(Supplier<T> work) {
    return cancellation.callBound(() -> TaskMemory.callBound(memory, work));
  }

  /**
   * Fails the statement with {@code reason}. Any thread may call it, as does the statement timeout.
   */
  public void cancel(SqlException reason) {
    cancellation.cancel(reason);
  }

  public void checkCancellation() {
    cancellation.throwIfCanceled();
  }

  /** Waits for {@code future}, and throws its failure or the reason of a cancellation. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    return cancellation.awaitResult(future);
  }

  /** Also counts the time as {@code wait}. */
  public <T> T awaitResult(CompletableFuture<T> future, ElapsedTime.Wait wait) {
    return statistics.getElapsedTime().measureWait(wait, () -> awaitResult(future));
  }
}
