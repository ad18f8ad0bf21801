package dev.skipline.benchmark;

import dev.skipline.benchmark.driver.BenchCommand;
import dev.skipline.cli.CommandLines;
import dev.skipline.cli.Main;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the commands that generate call records and measure a cluster. */
@Command(
    name = "skipline",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    showDefaultValues = true,
    sortOptions = false,
    scope = ScopeType.INHERIT,
    subcommands = {GenerateCommand.class, BenchCommand.class, DemoCommand.class})
public final class BenchmarkMain {
  private BenchmarkMain() {}

  public static void main(String[] arguments) {
    System.exit(CommandLines.execute(new BenchmarkMain(), arguments));
  }
}
