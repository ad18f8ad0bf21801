package dev.skipline.cli.client;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Describes failures to the user of a command. */
public final class Failures {
  private Failures() {}

  /** Returns null for a failure that indicates a bug. */
  public static @Nullable String describeFailure(Exception failure) {
    String message = findMessage(failure);
    return message == null ? null : TerminalText.escapeControlCharacters(message);
  }

  private static @Nullable String findMessage(Exception failure) {
    return switch (failure) {
      case SQLException error ->
          String.valueOf(error.getMessage()).replaceFirst("^(ERROR|FATAL): ", "")
              + " (SQLSTATE "
              + error.getSQLState()
              + ")";
      case UncheckedIOException error -> findMessage(requireNonNull(error.getCause()));
      case NoSuchFileException error -> "no such file: " + error.getFile();
      case FileSystemException error ->
          error.getClass().getSimpleName() + ": " + error.getMessage();
      case SqlException _, IOException _, IllegalArgumentException _ -> failure.getMessage();
      default -> null;
    };
  }
}
