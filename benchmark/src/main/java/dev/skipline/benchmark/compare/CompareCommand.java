package dev.skipline.benchmark.compare;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Compares the engines on the reference mix. */
@Command(
    name = "compare",
    description =
        "Runs Skipline, ClickHouse and DuckDB on the same files and queries. Needs Node.js and npm.")
public final class CompareCommand implements Callable<Integer> {
  @Mixin private EngineOptions engineOptions;
  @Mixin private Comparison comparison;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    return engineOptions.runComparison(
        Engine.Design.FULL,
        comparison.getClientCount(),
        engines ->
            comparison.compareEngines(
                engines, engineOptions.getDataset(), engineOptions.getLoadCount()));
  }
}
