package dev.skipline.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.broker.session.SessionManager;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.Erasure;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Clears a broker's caches and redacts its statements once the files of an {@link Erasure} are
 * deleted. A file holds the last position that it has acted on, so a broker that was down catches
 * up.
 */
final class ErasureFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasureFollower.class);

  private final CatalogClient catalog;
  private final String address;
  private final Path positionFile;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("erasure-follower").daemon().factory());

  ErasureFollower(CatalogClient catalog, NodeConfig config) {
    this.catalog = catalog;
    address = config.address().toString();
    positionFile = config.dataDirectory().resolve("erased-position");
  }

  void start(SessionManager sessions) {
    var _ =
        timer.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(() -> followErasures(sessions)), 1, 1, TimeUnit.SECONDS);
  }

  private void followErasures(SessionManager sessions) {
    List<Erasure> erasures = catalog.getCachedState().retained().erasures();
    long position = erasures.stream().mapToLong(Erasure::clearingPosition).max().orElse(0);
    byte[] content = Long.toString(position).getBytes(UTF_8);
    try {
      if (position > 0
          && !(Files.exists(positionFile)
              && Arrays.equals(Files.readAllBytes(positionFile), content))) {
        ErasableCaches.clearCaches();
        sessions.redactStatements();
        DurableFiles.writeFile(positionFile, content);
      }
      for (Erasure erasure : erasures) {
        if (erasure.isClearing() && !erasure.clearedBrokers().contains(address)) {
          catalog.submitCommand(
              new CatalogCommand.AdvanceErasure(
                  erasure.id(), Erasure.Progress.BROKER_CLEARED, address));
        }
      }
    } catch (IOException | SqlException failure) {
      LOGGER.warn("Cannot yet finish an erasure on this broker: {}", failure.toString());
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
