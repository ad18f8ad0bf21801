package dev.skipline.core.error;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An error with the SQLSTATE that the client receives. It crosses node boundaries unchanged. */
public class SqlException extends RuntimeException {
  private final SqlState state;

  public SqlException(SqlState state, String message) {
    this(state, message, null);
  }

  public SqlException(SqlState state, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.state = state;
  }

  @FormatMethod
  public static SqlException of(SqlState state, String format, @Nullable Object... arguments) {
    return new SqlException(state, String.format(Locale.ROOT, format, arguments));
  }

  /**
   * Unwraps the wrappers of futures and gives any other failure a SQLSTATE, unless it is
   * {@linkplain FatalErrors fatal}.
   */
  public static SqlException from(Throwable failure) {
    FatalErrors.exitIfFatal(failure);
    Throwable cause = failure.getCause();
    return switch (failure) {
      case SqlException error -> error;
      case CompletionException _, ExecutionException _ when cause != null ->
          from(requireNonNull(cause));
      case IOException _, UncheckedIOException _ when isDiskFull(failure) ->
          new SqlException(SqlState.DISK_FULL, "no space is left on the disk", failure);
      case IOException _, UncheckedIOException _ ->
          new SqlException(SqlState.IO_ERROR, failure.toString(), failure);
      case OutOfMemoryError _ -> new SqlException(SqlState.OUT_OF_MEMORY, "out of memory", failure);
      default -> new SqlException(SqlState.INTERNAL_ERROR, failure.toString(), failure);
    };
  }

  /** Converts the {@code failure} of a file operation, which {@code context} describes. */
  public static SqlException fromIoFailure(String context, IOException failure) {
    return new SqlException(
        isDiskFull(failure) ? SqlState.DISK_FULL : SqlState.IO_ERROR,
        context + ": " + failure.getMessage(),
        failure);
  }

  /** Java reports ENOSPC and EDQUOT only by their messages. */
  private static boolean isDiskFull(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .map(cause -> String.valueOf(cause.getMessage()))
        .anyMatch(message ->
            message.endsWith("No space left on device") || message.endsWith("Disk quota exceeded"));
  }

  /** Waits for {@code future}, and throws its failure as {@link #from} converts it. */
  public static <T extends @Nullable Object> T joinFuture(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException failure) {
      throw from(failure);
    }
  }

  public SqlState getState() {
    return state;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
