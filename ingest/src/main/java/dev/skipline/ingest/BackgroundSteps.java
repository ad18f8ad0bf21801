package dev.skipline.ingest;

import dev.skipline.core.error.FatalErrors;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Isolates the steps of the catalog leader's background jobs. A step reads committed state, so a
 * failure that ended the process would end each later leader too.
 */
public final class BackgroundSteps {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundSteps.class);

  private BackgroundSteps() {}

  /**
   * Returns the result of {@code step}, or logs its failure and returns false.
   *
   * @param description the start of the logged sentence, such as "A rewrite of table calls"
   */
  public static boolean tryStep(String description, BooleanSupplier step) {
    try {
      return step.getAsBoolean();
    } catch (RuntimeException | Error failure) {
      FatalErrors.exitIfFatal(failure);
      if (!Thread.currentThread().isInterrupted()) {
        LOGGER.warn("{} failed and will be retried: {}", description, failure.toString());
      }
      return false;
    }
  }

  /** Runs {@code action} like {@link #tryStep}, and returns whether it succeeded. */
  public static boolean tryAction(String description, Runnable action) {
    return tryStep(
        description,
        () -> {
          action.run();
          return true;
        });
  }
}
