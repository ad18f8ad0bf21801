package dev.skipline.benchmark.history;

import dev.skipline.benchmark.history.HistoryEntry.Change;
import dev.skipline.benchmark.history.HistoryEntry.Episode;
import dev.skipline.benchmark.history.HistoryEntry.FailedRead;
import dev.skipline.benchmark.history.HistoryEntry.Read;
import dev.skipline.benchmark.history.HistoryEntry.Target;
import dev.skipline.benchmark.history.HistoryEntry.Write;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a recorded history against the guarantees, and summarizes it. */
public final class HistoryChecker {
  private static final int PRINTED_VIOLATION_COUNT = 20;
  private static final String REFUSED_LOAD_STATE = "23505";
  private static final String DISK_FULL_STATE = "53100";
  private static final String CONNECTION_ERROR_CLASS = "08";

  /** The errors that a fault may cause: those documented as retryable, and a full disk. */
  private static final Pattern TRANSIENT_READ_ERROR = Pattern.compile("0800|53000|53100|58000");

  private static final Pattern TRANSIENT_WRITE_ERROR =
      Pattern.compile(TRANSIENT_READ_ERROR.pattern() + "|40001|40003");

  /** Concurrent changes and overload need no fault. */
  private static final Pattern CONTENTION_ERROR = Pattern.compile("40001|53000");

  /**
   * Extends an episode at both ends: nodes are paused for snapshots before a round, and may act on
   * what they saw of a fault after the recovery.
   */
  private static final long FAULT_GRACE_MICROS = TimeUnit.SECONDS.toMicros(30);

  private final List<HistoryEntry> entries;

  public HistoryChecker(List<HistoryEntry> entries) {
    this.entries = entries;
  }

  /** Prints the summary and the violations of a history file; returns the exit status. */
  public static int checkFile(Path file, boolean requiresAllFeatures, PrintStream output)
      throws IOException {
    HistoryChecker checker = new HistoryChecker(HistoryFile.readEntries(file));
    List<String> violations = new ArrayList<>(checker.findViolations());
    if (requiresAllFeatures) {
      checker
          .listUnusedFeatures()
          .forEach(feature -> violations.add("coverage: no " + feature.getLabel()));
    }
    checker.printEpisodes(output);
    checker
        .countFeatures()
        .forEach((feature, count) -> output.printf("%-26s %8d%n", feature.getLabel(), count));
    checker
        .selectEntries(Change.class)
        .filter(change -> change.acknowledgedMicros() != HistoryEntry.NEVER)
        .collect(
            Collectors.groupingBy(
                change -> change.statement().kind(), TreeMap::new, Collectors.counting()))
        .forEach((kind, count) -> output.printf("%-26s %8d%n", kind, count));
    violations.stream().limit(PRINTED_VIOLATION_COUNT).forEach(output::println);
    output.printf(
        "%d faults, %d acknowledged writes, %d checked queries, %d failed queries: %d violations%n",
        checker.selectEntries(Episode.class).mapToInt(episode -> episode.faults().size()).sum(),
        checker
            .selectEntries(Write.class)
            .filter(write -> write.acknowledgedMicros() != HistoryEntry.NEVER)
            .count(),
        checker.selectEntries(Read.class).count(),
        checker.selectEntries(FailedRead.class).count(),
        violations.size());
    return violations.isEmpty() ? 0 : 1;
  }

  /** Each description starts with the guarantee that is violated. */
  public List<String> findViolations() {
    Queue<String> violations = new ConcurrentLinkedQueue<>();
    selectEntries(HistoryEntry.Violation.class)
        .forEach(violation -> violations.add(violation.description()));
    checkVersionOrder(violations::add);
    checkErrors(violations::add);
    EventTable table = selectEntries(HistoryEntry.Header.class).findFirst().orElseThrow().table();
    new ContentChecker(table, selectEntries(Write.class).toList(), violations::add)
        .checkReads(
            selectEntries(Read.class).filter(read -> read.target() == Target.EVENTS).toList());
    ChangeChecker.checkReads(
        table.toChangedTable(),
        selectEntries(Change.class).toList(),
        selectEntries(Read.class).filter(read -> read.target() != Target.EVENTS).toList(),
        violations::add);
    selectEntries(Episode.class)
        .filter(Episode::requiresAvailability)
        .forEach(episode ->
            selectFailures(episode)
                .filter(read -> !episode.disconnectedBrokers().contains(read.broker()))
                .forEach(read ->
                    violations.add("availability: during " + episode.faults() + ", " + read)));
    return List.copyOf(violations);
  }

  List<Feature> listUnusedFeatures() {
    return countFeatures().entrySet().stream()
        .filter(entry -> entry.getValue() == 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<Feature, Long> countFeatures() {
    Map<Feature, Long> counts = new EnumMap<>(Feature.class);
    Stream.of(Feature.values()).forEach(feature -> counts.put(feature, 0L));
    selectEntries(HistoryEntry.Activity.class)
        .forEach(activity -> counts.putAll(activity.counts()));
    counts.put(
        Feature.RESTORED_BACKUP_QUERIES,
        selectEntries(Read.class).filter(read -> read.broker() == Read.RESTORED_BROKER).count());
    return counts;
  }

  /**
   * A misused load ID is refused, and any other request fails only with a transient error that the
   * faults of its time explain.
   */
  private void checkErrors(Consumer<String> violations) {
    List<Episode> episodes = selectEntries(Episode.class).toList();
    for (HistoryEntry.Attempt attempt : selectEntries(HistoryEntry.Attempt.class).toList()) {
      String error = attempt.error();
      if (error == null || error.startsWith(REFUSED_LOAD_STATE)) {
        if (attempt.requiresRefusal() == (error == null)) {
          violations.accept("load IDs: wrong outcome of " + attempt);
        }
      } else if (!TRANSIENT_WRITE_ERROR.matcher(error).lookingAt()) {
        violations.accept("errors: not retryable: " + attempt);
      } else if (!isExplained(error, null, attempt.startMicros(), attempt.endMicros(), episodes)) {
        violations.accept("errors: no fault explains " + attempt);
      }
    }
    for (FailedRead read : selectEntries(FailedRead.class).toList()) {
      if (!TRANSIENT_READ_ERROR.matcher(read.error()).lookingAt()) {
        violations.accept("errors: not retryable: " + read);
      } else if (!isExplained(
          read.error(), read.broker(), read.startMicros(), read.endMicros(), episodes)) {
        violations.accept("errors: no fault explains " + read);
      }
    }
  }

  /**
   * A history without {@code episodes} was recorded under faults that it does not list. {@code
   * broker} is null for a write, which may connect to several.
   */
  private static boolean isExplained(
      String error,
      @Nullable Integer broker,
      long startMicros,
      long endMicros,
      List<Episode> episodes) {
    return episodes.isEmpty()
        || CONTENTION_ERROR.matcher(error).lookingAt()
        || episodes.stream()
            .anyMatch(episode ->
                episode.startMicros() - endMicros < FAULT_GRACE_MICROS
                    && startMicros - episode.recoveredMicros() < FAULT_GRACE_MICROS
                    && canCauseError(episode, error, broker, endMicros - startMicros));
  }

  private static boolean canCauseError(
      Episode episode, String error, @Nullable Integer broker, long elapsedMicros) {
    if (error.startsWith(CONNECTION_ERROR_CLASS)) {
      return !episode.requiresAvailability()
          || elapsedMicros >= TimeUnit.SECONDS.toMicros(ClientContext.SOCKET_TIMEOUT_SECONDS)
          || (broker == null
              ? !episode.disconnectedBrokers().isEmpty()
              : episode.disconnectedBrokers().contains(broker));
    }
    return !error.startsWith(DISK_FULL_STATE)
        || episode.faults().stream().anyMatch(fault -> fault.startsWith(Episode.FULL_DISK_PREFIX));
  }

  /** P3 in its strong form: no query reads an older version than any client saw before it began. */
  private void checkVersionOrder(Consumer<String> violations) {
    NavigableMap<Long, Long> newestVersionByTime = new TreeMap<>(Map.of(-1L, -1L));
    List<Read> reads =
        selectEntries(Read.class).sorted(Comparator.comparingLong(Read::endMicros)).toList();
    for (Read read : reads) {
      if (read.version() != null) {
        long seenVersion = newestVersionByTime.lowerEntry(read.startMicros()).getValue();
        if (read.version() < seenVersion) {
          violations.accept("P3: version " + seenVersion + " was seen before " + read);
        }
        newestVersionByTime.put(
            read.endMicros(), Math.max(read.version(), newestVersionByTime.lastEntry().getValue()));
      }
    }
  }

  private void printEpisodes(PrintStream output) {
    output.printf(
        "%-26s %8s %8s %8s %16s %19s%n",
        "scenario", "episodes", "answered", "failed", "longest query ms", "longest recovery s");
    selectEntries(Episode.class)
        .collect(Collectors.groupingBy(Episode::scenario, TreeMap::new, Collectors.toList()))
        .forEach((scenario, episodes) ->
            output.printf(
                "%-26s %8d %s %19.1f%n",
                scenario,
                episodes.size(),
                summarizeReads(
                    micros -> episodes.stream().anyMatch(episode -> isDuring(episode, micros))),
                episodes.stream()
                        .mapToLong(episode -> episode.recoveredMicros() - episode.endMicros())
                        .max()
                        .orElseThrow()
                    / 1e6));
    output.printf(
        "%-26s %8d %s%n",
        "whole run", selectEntries(Episode.class).count(), summarizeReads(_ -> true));
  }

  private String summarizeReads(LongPredicate startTimeFilter) {
    var latencies =
        selectEntries(Read.class)
            .filter(read -> startTimeFilter.test(read.startMicros()))
            .mapToLong(read -> read.endMicros() - read.startMicros())
            .summaryStatistics();
    long failureCount =
        selectEntries(FailedRead.class)
            .filter(read -> startTimeFilter.test(read.startMicros()))
            .count();
    return "%8d %8d %16d"
        .formatted(latencies.getCount(), failureCount, Math.max(0, latencies.getMax()) / 1000);
  }

  private Stream<FailedRead> selectFailures(Episode episode) {
    // A query that is still running when the next episode begins may fail because of that one.
    long nextStart =
        selectEntries(Episode.class)
            .mapToLong(Episode::startMicros)
            .filter(start -> start > episode.startMicros())
            .min()
            .orElse(HistoryEntry.NEVER);
    return selectEntries(FailedRead.class)
        .filter(read ->
            isDuring(episode, read.startMicros())
                && (read.startMicros() < episode.endMicros() || read.endMicros() < nextStart));
  }

  private static boolean isDuring(Episode episode, long micros) {
    return micros >= episode.startMicros() && micros < episode.recoveredMicros();
  }

  private <T> Stream<T> selectEntries(Class<T> type) {
    return entries.stream().filter(type::isInstance).map(type::cast);
  }
}
