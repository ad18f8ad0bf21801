package dev.skipline.cli;

import dev.skipline.cli.admin.AdminCommand;
import dev.skipline.cli.admin.BackupCommand;
import dev.skipline.cli.client.SqlCommand;
import dev.skipline.cli.load.LoadCommand;
import dev.skipline.cli.local.ClusterCommand;
import dev.skipline.server.node.ServerCommand;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of every command except those of the benchmark module. */
@Command(
    name = "skipline",
    description = "A sharded columnar SQL service.",
    versionProvider = Main.VersionProvider.class,
    footer = {
      "  demo      Starts a local cluster with generated call records.",
      "  generate  Generates call records.",
      "  bench     Runs benchmarks and fault tests."
    })
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          AdminCommand.class,
          BackupCommand.class,
          ClusterCommand.class,
          LoadCommand.class,
          ServerCommand.class,
          SqlCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Prints this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Prints the version.")
  boolean isVersionRequested;

  /** Reads the version from the jar's manifest. */
  public static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Skipline " + Main.class.getPackage().getImplementationVersion()};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    selectSubcommands(arguments).forEach(commandLine::addSubcommand);
    System.exit(CommandLines.execute(commandLine.getCommandSpec(), arguments));
  }

  /**
   * Returns the subcommand that the first argument names, or else all. Picocli reads the options of
   * every registered command by reflection, which is a large part of a start.
   */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    String name = arguments.length > 0 ? arguments[0] : "";
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    return named.isEmpty() ? SUBCOMMANDS : named;
  }
}
