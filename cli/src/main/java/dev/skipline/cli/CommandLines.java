package dev.skipline.cli;

import dev.skipline.cli.client.Failures;
import picocli.CommandLine;

/** Runs picocli commands with the conventions that all of Skipline's commands share. */
public final class CommandLines {
  private CommandLines() {}

  /** Returns the exit status. Only a failure that indicates a bug prints a stack trace. */
  public static int execute(Object command, String... arguments) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setExecutionExceptionHandler((failure, commandLine, _) -> {
          String description = Failures.describeFailure(failure);
          if (description == null) {
            throw failure;
          }
          commandLine.getErr().println("error: " + description);
          return 1;
        })
        .execute(arguments);
  }
}
