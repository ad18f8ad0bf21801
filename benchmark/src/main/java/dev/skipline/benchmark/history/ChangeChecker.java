package dev.skipline.benchmark.history;

import static java.util.Objects.requireNonNull;

import dev.skipline.benchmark.history.HistoryEntry.Change;
import dev.skipline.benchmark.history.HistoryEntry.Digest;
import dev.skipline.benchmark.history.HistoryEntry.Read;
import dev.skipline.benchmark.history.HistoryEntry.Target;
import dev.skipline.benchmark.history.RowChange.Contents;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks P1, P2 and P4 for the changed table and its copy. Their changes are sequential, so each
 * answer must be that of a state between the last change acknowledged before the query and the last
 * one begun before its end. The answers of a version share a state, and later versions have no
 * earlier one.
 */
final class ChangeChecker {
  /** A read, and the numbers of the states that explain it. */
  private record Candidates(Read read, BitSet states) {}

  private ChangeChecker() {}

  static void checkReads(
      EventTable table, List<Change> changes, List<Read> reads, Consumer<String> violations) {
    List<Candidates> candidates =
        reads.stream().map(read -> new Candidates(read, new BitSet())).toList();
    Contents contents = Contents.EMPTY;
    long startMicros = 0;
    int state = 0;
    for (Change change : changes) {
      markMatches(candidates, state, contents, startMicros, change.acknowledgedMicros());
      Contents next = change.statement().applyTo(contents, table);
      // A change without effect need not begin a version.
      state += next.equals(contents) ? 0 : 1;
      contents = next;
      startMicros = change.startMicros();
    }
    markMatches(candidates, state, contents, startMicros, HistoryEntry.NEVER);
    candidates.stream()
        .filter(candidate -> candidate.states().isEmpty())
        .forEach(candidate ->
            violations.accept(
                "P1/P2: no permitted sequence of changes explains " + candidate.read()));
    checkVersions(candidates, violations);
  }

  /** Marks the reads that overlap the interval and have the answer of {@code contents}. */
  private static void markMatches(
      List<Candidates> candidates, int state, Contents contents, long fromMicros, long toMicros) {
    LoadRows rows = LoadRows.of(contents.rows());
    LoadRows copiedRows = LoadRows.of(contents.copiedRows());
    candidates.stream()
        .filter(candidate ->
            candidate.read().endMicros() >= fromMicros
                && candidate.read().startMicros() <= toMicros)
        .toList()
        .parallelStream()
        .forEach(candidate -> {
          Read read = candidate.read();
          List<String> expected =
              read.query()
                  .evaluateQuery(Stream.of(read.target() == Target.COPY ? copiedRows : rows));
          if (read.result().equals(Digest.of(read.query(), expected))) {
            candidate.states().set(state);
          }
        });
  }

  private static void checkVersions(List<Candidates> candidates, Consumer<String> violations) {
    var candidatesByVersion =
        candidates.stream()
            .filter(
                candidate -> candidate.read().version() != null && !candidate.states().isEmpty())
            .collect(
                Collectors.groupingBy(
                    candidate -> requireNonNull(candidate.read().version()),
                    TreeMap::new,
                    Collectors.toList()));
    int minState = 0;
    for (var version : candidatesByVersion.entrySet()) {
      BitSet shared = (BitSet) version.getValue().getFirst().states().clone();
      version.getValue().forEach(candidate -> shared.and(candidate.states()));
      int state = shared.nextSetBit(minState);
      if (state < 0) {
        violations.accept(
            "P2: no state from %d on explains all answers of version %d: %s"
                .formatted(minState, version.getKey(), version.getValue()));
      }
      minState = Math.max(minState, state);
    }
  }
}
