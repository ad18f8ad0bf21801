package dev.skipline.integration.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A budget without a parent bounds one task, and not the sum of a node's concurrent tasks. */
class UnpooledBudgetTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  /** A limit of 0 allows no reservation, so it needs no pool. */
  private static final Pattern UNPOOLED_BUDGET =
      Pattern.compile("new MemoryBudget\\(\\s*\"([^\"]+)\",(?!\\s*0,)[^,;]+,\\s*null\\)");

  /** By class and budget name, what bounds the sum instead. */
  private static final Map<String, String> JUSTIFICATIONS =
      Map.of(
          "Authenticator: catalog read", "one login per socket, which reads no table",
          "DictionaryColumn: dictionary", "the limits on a dictionary and on its join table",
          "MergeJob: merges", "itself the pool of all merges of its process, an eighth of the heap",
          "PartialPartitioner: empty states", "the states of no rows",
          "PlanningBroker: query", "a benchmark, which no node runs",
          "QuerySource: query rows", "the reservation of its task in the WorkExecutor",
          "RollupAggregation: materialized view", "its task's reservation, which one may exceed",
          "RollupScan: rollup", "the reservation of its task in the WorkExecutor",
          "SegmentSampler: sample", "the reservation of its task in the WorkExecutor");

  @Test
  void everyBudgetOutsideAPoolIsJustified() throws IOException {
    List<String> budgets = new ArrayList<>();
    for (Path source : listMainSources()) {
      String className = source.getFileName().toString().replace(".java", "");
      UNPOOLED_BUDGET
          .matcher(Files.readString(source))
          .results()
          .forEach(match -> budgets.add(className + ": " + match.group(1)));
    }
    assertThat(budgets).containsExactlyInAnyOrderElementsOf(JUSTIFICATIONS.keySet());
  }

  private static List<Path> listMainSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> modules = Files.list(ROOT)) {
      for (Path directory :
          modules.map(path -> path.resolve("src/main/java")).filter(Files::isDirectory).toList()) {
        try (Stream<Path> files = Files.walk(directory)) {
          files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
        }
      }
    }
    return sources;
  }
}
