package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares random queries on random tables, while the tables gain loads, columns, indexes and
 * rollups, lose loads, and are compacted in the background.
 */
class RandomQueryDifferentialTest extends DifferentialTestBase {
  private static final int TABLE_COUNT = 8 * SCALE;
  private static final int LOAD_COUNT = 6;

  /** Each round runs three general queries, one aimed at an index and one aimed at a rollup. */
  private static final int ROUNDS_PER_PHASE = 25;

  private final AtomicInteger totalRoundCount = new AtomicInteger();
  private final AtomicInteger nonemptyResultCount = new AtomicInteger();
  private final AtomicInteger indexUseCount = new AtomicInteger();
  private final AtomicInteger rollupUseCount = new AtomicInteger();

  @Test
  void randomQueriesMatch() throws Exception {
    List<Callable<Void>> tasks =
        IntStream.range(0, TABLE_COUNT)
            .<Callable<Void>>mapToObj(index ->
                () -> {
                  exerciseTable(index);
                  return null;
                })
            .toList();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Math.min(4, Runtime.getRuntime().availableProcessors()))) {
      assertAll(executor.invokeAll(tasks).stream().map(future -> future::get));
    }
    int roundCount = totalRoundCount.get();
    assertThat(nonemptyResultCount)
        .as("general queries that return rows")
        .hasValueGreaterThan(3 * roundCount / 2);
    assertThat(indexUseCount).as("queries that use an index").hasValueGreaterThan(roundCount / 4);
    assertThat(rollupUseCount).as("queries that use a rollup").hasValueGreaterThan(roundCount / 4);
  }

  private void exerciseTable(int tableIndex) throws Exception {
    RandomSource random = new RandomSource(SEED, tableIndex);
    // A large table has parts of several chunks, and gets fewer queries.
    boolean isLarge = tableIndex % 9 == 0;
    int roundCount = isLarge ? ROUNDS_PER_PHASE / 4 : ROUNDS_PER_PHASE;
    try (DifferentialSession session = openSession()) {
      RandomTable table =
          new RandomTable("random_" + tableIndex, tableIndex % 4 != 3, session, random);
      QueryGenerator generator = new QueryGenerator(table, random);
      for (int load = 0; load < LOAD_COUNT; load++) {
        // The first index and rollup precede all rows; the second ones are built from existing
        // rows.
        if (load == 0 || load == 3) {
          session.setTimeZone(random.chooseOne("UTC", random.chooseOne(TIME_ZONES)));
          session.executeOnSkipline(generator.generateIndexDefinition());
          session.executeOnSkipline(generator.generateRollupDefinition());
        }
        if (load == 2 || load == 5) {
          table.addColumn();
        }
        table.addLoad(
            load,
            LOAD_COUNT,
            isLarge && load == 3
                ? 120_000
                : random.drawInt(1, random.chooseOne(List.of(20, 2000, 6000))));
        if (load == 3 || load == 5) {
          compareQueries(session, generator, random, roundCount);
        }
      }
      List<String> cachedQueries =
          random.drawList(
              20,
              20,
              () -> random.chooseOne(generator.generateQuery(), generator.generateRollupQuery()));
      cachedQueries.forEach(session::compareRows);
      table.removeLoad(random.drawInt(0, LOAD_COUNT - 1));
      cachedQueries.forEach(session::compareRows);
      compareQueries(session, generator, random, roundCount);
    }
  }

  private void compareQueries(
      DifferentialSession session, QueryGenerator generator, RandomSource random, int roundCount)
      throws SQLException {
    totalRoundCount.addAndGet(roundCount);
    for (int round = 0; round < roundCount; round++) {
      session.setTimeZone(random.chooseOne("UTC", random.chooseOne(TIME_ZONES)));
      for (String sql : random.drawList(3, 3, generator::generateQuery)) {
        nonemptyResultCount.addAndGet(session.compareRows(sql).rows().isEmpty() ? 0 : 1);
      }
      compareAndCountUse(session, generator.generateIndexQuery(), "_index_", indexUseCount);
      compareAndCountUse(session, generator.generateRollupQuery(), "_rollup_", rollupUseCount);
    }
  }

  private static void compareAndCountUse(
      DifferentialSession session, String sql, String projectionInfix, AtomicInteger useCount)
      throws SQLException {
    session.compareRows(sql);
    if (session.listProjections(sql).stream().anyMatch(name -> name.contains(projectionInfix))) {
      useCount.incrementAndGet();
    }
  }
}
