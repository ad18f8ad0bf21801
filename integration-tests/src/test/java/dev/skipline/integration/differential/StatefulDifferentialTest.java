package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.skipline.integration.differential.ChangingTable.Change;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Applies random sequences of DDL, loads, replacements, deletions and removals to two tables. After
 * each step it compares new and earlier queries with PostgreSQL, with pruning and the cache on and
 * off.
 */
class StatefulDifferentialTest extends DifferentialTestBase {
  private static final int SEQUENCE_COUNT = 4 * SCALE;
  private static final int STEP_COUNT = 40;

  @Test
  void queriesMatchAfterEveryChange() throws Exception {
    List<Callable<Set<Change>>> tasks =
        IntStream.range(0, SEQUENCE_COUNT)
            .<Callable<Set<Change>>>mapToObj(index -> () -> runSequence(index))
            .toList();
    Set<Change> appliedChanges = EnumSet.noneOf(Change.class);
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Math.min(4, Runtime.getRuntime().availableProcessors()))) {
      assertAll(
          executor.invokeAll(tasks).stream()
              .map(future -> () -> appliedChanges.addAll(future.get())));
    }
    assertThat(appliedChanges).containsExactly(Change.values());
  }

  private static Set<Change> runSequence(int index) throws IOException, SQLException {
    RandomSource random = new RandomSource(SEED, index);
    Set<Change> appliedChanges = EnumSet.noneOf(Change.class);
    List<String> templates = ExpressionGenerator.readResourceLines("two-tables.grammar", "#");
    try (DifferentialSession session = openSession()) {
      List<ChangingTable> tables =
          List.of(
              new ChangingTable("first_" + index, session, random),
              new ChangingTable("second_" + index, session, random));
      // Repeating these shows whether a cache outlives a change.
      List<String> earlierQueries = new ArrayList<>();
      for (int step = 0; step < STEP_COUNT; step++) {
        ChangingTable table = random.chooseOne(tables);
        Change change = table.applyRandomChange();
        appliedChanges.add(change);
        if (change == Change.RECREATE_TABLE) {
          earlierQueries.clear();
        }
        if (random.drawBoolean(0.2)) {
          session.setTimeZone(random.chooseOne(TIME_ZONES));
        }
        List<String> queries = new ArrayList<>(table.generateQueries());
        queries.addAll(
            random.drawList(
                4,
                4,
                () ->
                    expandTemplate(
                        random.chooseOne(templates),
                        random.chooseOne(tables),
                        random.chooseOne(tables),
                        random)));
        earlierQueries.addAll(queries);
        queries.addAll(random.drawList(2, 2, () -> random.chooseOne(earlierQueries)));
        queries.forEach(session::compareRows);
      }
    }
    return appliedChanges;
  }

  private static String expandTemplate(
      String template, ChangingTable a, ChangingTable b, RandomSource random) {
    String sql =
        Pattern.compile("\\$equality")
            .matcher(template)
            .replaceAll(_ ->
                random.chooseOne(
                    "{number} = [number]",
                    "{whole} = [whole]",
                    "[exact] = {exact}",
                    "{mixed_scale} = [number]",
                    "{time} = [time]",
                    "{text} = [text]"));
    sql = a.expandColumns(sql, "a");
    sql = b.expandColumns(sql.replace('[', '{').replace(']', '}'), "b");
    return Pattern.compile("\\$([ab])")
        .matcher(sql)
        .replaceAll(match ->
            Matcher.quoteReplacement(
                (match.group(1).equals("a") ? a : b).generateSource() + " AS " + match.group(1)));
  }
}
