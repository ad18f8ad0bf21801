package dev.skipline.server;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Runs picocli commands with the conventions that all of Skipline's commands share. */
public final class CommandLines {
  private CommandLines() {}

  /** Returns the exit status. Only a failure that indicates a bug prints a stack trace. */
  public static int execute(Object command, String... arguments) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setOverwrittenOptionsAllowed(true)
        .setUsageHelpWidth(100)
        .setExecutionExceptionHandler((failure, commandLine, _) -> {
          commandLine.getErr().println("error: " + describeFailure(failure));
          return 1;
        })
        .execute(arguments);
  }

  private static @Nullable String describeFailure(Exception failure) throws Exception {
    return switch (failure) {
      case SQLException error ->
          String.valueOf(error.getMessage()).replaceFirst("^(ERROR|FATAL): ", "")
              + " (SQLSTATE "
              + error.getSQLState()
              + ")";
      case UncheckedIOException error -> describeFailure(requireNonNull(error.getCause()));
      case NoSuchFileException error -> "no such file: " + error.getFile();
      case FileSystemException error ->
          error.getClass().getSimpleName() + ": " + error.getMessage();
      case SqlException _, IOException _, IllegalArgumentException _ -> failure.getMessage();
      default -> throw failure;
    };
  }
}
