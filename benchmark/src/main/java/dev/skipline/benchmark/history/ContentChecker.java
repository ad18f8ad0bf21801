package dev.skipline.benchmark.history;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.skipline.benchmark.history.HistoryEntry.Digest;
import dev.skipline.benchmark.history.HistoryEntry.Read;
import dev.skipline.benchmark.history.HistoryEntry.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks P1, P2 and P4: every answer equals a full scan of its version.
 *
 * <p>The cluster is never asked what a version contains. In ascending order of version, the checker
 * keeps every set of applied writes that explains all the version's answers. Such a set includes a
 * set of the previous version and each write acknowledged before one of the queries began, and no
 * write that began after one of them ended.
 */
final class ContentChecker {
  private static final int BATCH_SIZE = 200;

  private final List<Runnable> deferredChecks = new ArrayList<>();
  private final EventTable table;
  private final List<Write> writes;
  private final Consumer<String> violations;
  private final EventQuery expiredRowsQuery;
  private final LoadingCache<Integer, LoadRows> rowsByLoad;

  /** The totals of the loads whose expired rows retention has removed. */
  private final Set<String> removedExpiredTotals = new HashSet<>();

  ContentChecker(EventTable table, List<Write> writes, Consumer<String> violations) {
    this.table = table;
    this.writes = writes;
    this.violations = violations;
    expiredRowsQuery = EventQuery.ofExpiredRows(table);
    rowsByLoad =
        Caffeine.newBuilder()
            .maximumWeight(2_000_000 + 2L * EventTable.BULK_DAY_AGES.size() * table.bulkRowCount())
            .<Integer, LoadRows>weigher((_, load) -> load.rows().size())
            .build(load -> LoadRows.of(table.generateRows(load)));
  }

  void checkReads(List<Read> reads) {
    List<Set<Write>> states = List.of(Set.of());
    var readsByVersion =
        reads.stream()
            .filter(read -> read.version() != null)
            .collect(
                Collectors.groupingBy(
                    read -> requireNonNull(read.version()), TreeMap::new, Collectors.toList()));
    for (List<Read> versionReads : readsByVersion.values()) {
      states = checkVersion(states, versionReads);
      if (deferredChecks.size() >= BATCH_SIZE) {
        runDeferredChecks(states.getFirst());
      }
    }
    runDeferredChecks(states.getFirst());
    List<Read> emptyReads =
        reads.stream()
            .filter(read -> read.version() == null && !read.query().equals(expiredRowsQuery))
            .toList();
    // Reads that are close in time need the same loads, which keeps the row cache effective.
    Lists.partition(emptyReads, BATCH_SIZE)
        .forEach(batch -> batch.parallelStream().forEach(this::checkEmptyRead));
  }

  private List<Set<Write>> checkVersion(List<Set<Write>> previousStates, List<Read> reads) {
    long lastStart = reads.stream().mapToLong(Read::startMicros).max().orElseThrow();
    long firstEnd = reads.stream().mapToLong(Read::endMicros).min().orElseThrow();
    List<Read> retainedReads =
        reads.stream().filter(read -> !read.query().equals(expiredRowsQuery)).toList();
    writes.stream()
        .filter(write -> write.startMicros() > firstEnd && write.acknowledgedMicros() < lastStart)
        .forEach(write ->
            violations.accept(
                "P1: version "
                    + reads.getFirst().version()
                    + " was read both before and after "
                    + write));

    List<Set<Write>> candidates =
        previousStates.stream()
            .flatMap(previous -> listStates(previous, lastStart, firstEnd))
            .distinct()
            .toList();
    // The cheap reads rule out most candidates before any read of the bulk loads is evaluated.
    List<Set<Write>> states =
        candidates.stream()
            .filter(state ->
                findMismatches(state, retainedReads, query -> !readsBulkLoads(query))
                    .findAny()
                    .isEmpty())
            .toList();
    if (states.size() == 1) {
      deferChecks(
          states.getFirst(), retainedReads.stream().filter(read -> readsBulkLoads(read.query())));
    } else {
      states =
          states.stream()
              .filter(state ->
                  findMismatches(state, retainedReads, this::readsBulkLoads).findAny().isEmpty())
              .toList();
    }
    if (states.isEmpty()) {
      states = findClosestStates(candidates, retainedReads);
      deferChecks(states.getFirst(), retainedReads.stream());
    }
    checkExpiredRows(
        states, reads.stream().filter(read -> read.query().equals(expiredRowsQuery)).toList());
    return states;
  }

  private List<Set<Write>> findClosestStates(List<Set<Write>> candidates, List<Read> reads) {
    return candidates.stream()
        .collect(
            Collectors.groupingBy(
                state -> findMismatches(state, reads, _ -> true).count(),
                TreeMap::new,
                Collectors.toList()))
        .firstEntry()
        .getValue();
  }

  /** One version has too few slow reads to use all cores, so those of many run together. */
  private void deferChecks(Set<Write> state, Stream<Read> reads) {
    Set<Integer> loads = getLiveLoads(state);
    reads.forEach(read ->
        deferredChecks.add(() -> {
          Digest expected = evaluateQuery(read.query(), loads);
          if (!read.result().equals(expected)) {
            violations.accept(
                "P1/P2: no permitted set of loads explains %s%n    %s%n    the closest gives %s"
                    .formatted(read, read.query().renderSql(table.name()), expected));
          }
        }));
  }

  private void runDeferredChecks(Set<Write> latestState) {
    deferredChecks.parallelStream().forEach(Runnable::run);
    deferredChecks.clear();
    // The cache would otherwise prefer removed loads, which were read often, to new ones.
    rowsByLoad.invalidateAll(
        latestState.stream().map(Write::removedLoad).filter(Objects::nonNull).toList());
  }

  private Stream<Read> findMismatches(
      Set<Write> state, List<Read> reads, Predicate<EventQuery> queryFilter) {
    Set<Integer> loads = getLiveLoads(state);
    return reads.parallelStream()
        .filter(read ->
            queryFilter.test(read.query())
                && !read.result().equals(evaluateQuery(read.query(), loads)));
  }

  private boolean readsBulkLoads(EventQuery query) {
    return query.fromSecond() < table.startSecond();
  }

  /** A result without rows reports no version, so any state within its interval may explain it. */
  private void checkEmptyRead(Read read) {
    if (listStates(Set.of(), read.startMicros(), read.endMicros())
        .noneMatch(state -> evaluateQuery(read.query(), getLiveLoads(state)).rowCount() == 0)) {
      violations.accept(
          "P1/P2: expected rows, but received none: %s%n    %s"
              .formatted(read, read.query().renderSql(table.name())));
    }
  }

  /** A live load's expired rows are all present or all absent, and never return once absent. */
  private void checkExpiredRows(List<Set<Write>> states, List<Read> reads) {
    if (reads.isEmpty()) {
      return;
    }
    List<List<String>> expectations =
        states.stream()
            .map(state -> evaluateQuery(expiredRowsQuery, getLiveLoads(state)).rows())
            .toList();
    List<String> actual = reads.getFirst().result().rows();
    if (reads.stream().anyMatch(read -> !read.result().rows().equals(actual))
        || actual.stream().anyMatch(removedExpiredTotals::contains)
        || expectations.stream().noneMatch(expected -> expected.containsAll(actual))) {
      violations.accept(
          "P2: rows past the retention are incomplete, have returned or differ within a version: "
              + reads);
    }
    expectations.getFirst().stream()
        .filter(totals ->
            !actual.contains(totals)
                && expectations.stream().allMatch(expected -> expected.contains(totals)))
        .forEach(removedExpiredTotals::add);
  }

  private Stream<Set<Write>> listStates(
      Set<Write> previous, long acknowledgedBefore, long startedBefore) {
    Set<Write> required = new HashSet<>(previous);
    writes.stream()
        .filter(write -> write.acknowledgedMicros() < acknowledgedBefore)
        .forEach(required::add);
    Set<Write> optional =
        writes.stream()
            .filter(write -> write.startMicros() <= startedBefore && !required.contains(write))
            .collect(Collectors.toSet());
    return Sets.powerSet(optional).stream()
        .map(subset -> Sets.union(required, subset).immutableCopy());
  }

  private static Set<Integer> getLiveLoads(Set<Write> state) {
    Set<Integer> loads =
        state.stream()
            .map(Write::addedLoad)
            .filter(Objects::nonNull)
            .collect(Collectors.toCollection(TreeSet::new));
    state.stream().map(Write::removedLoad).filter(Objects::nonNull).forEach(loads::remove);
    return loads;
  }

  private Digest evaluateQuery(EventQuery query, Set<Integer> loads) {
    return Digest.of(
        query,
        query.evaluateQuery(
            loads.stream()
                .filter(load -> load >= 0 || readsBulkLoads(query))
                .map(rowsByLoad::get)));
  }
}
