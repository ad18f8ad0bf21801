package dev.skipline.cli;

import dev.skipline.cli.client.Failures;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Runs picocli commands with the conventions that all of Skipline's commands share. */
public final class CommandLines {
  private static final String REPLACEMENT_CHARACTER = "\ufffd";

  private CommandLines() {}

  /** Returns the exit status. Only a failure that indicates a bug prints a stack trace. */
  public static int execute(Object command, String... arguments) {
    Locale.setDefault(Locale.ROOT);
    return new CommandLine(command)
        .setExecutionStrategy(parsed -> {
          String name = findUndecodedValue(arguments);
          if (name != null) {
            // The message omits the value, which may hold a password.
            String message =
                "%s contains U+FFFD or bytes that are not valid %s; pass UTF-8 text in a UTF-8 locale"
                    .formatted(name, System.getProperty("native.encoding"));
            throw new CommandLine.ExecutionException(
                parsed.commandSpec().commandLine(), message, new IllegalArgumentException(message));
          }
          return new CommandLine.RunLast().execute(parsed);
        })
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

  /**
   * Names an argument or environment variable in which the JVM has replaced bytes that it cannot
   * decode, which makes distinct IDs or passwords equal. Returns null if there is none.
   */
  private static @Nullable String findUndecodedValue(String[] arguments) {
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index].contains(REPLACEMENT_CHARACTER)) {
        return "argument " + (index + 1);
      }
    }
    return System.getenv().keySet().stream()
        .filter(name -> name.matches("SKIPLINE_\\w+|PGPASSWORD"))
        .filter(name -> System.getenv().getOrDefault(name, "").contains(REPLACEMENT_CHARACTER))
        .findFirst()
        .orElse(null);
  }
}
