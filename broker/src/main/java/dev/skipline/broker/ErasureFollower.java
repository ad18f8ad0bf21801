package dev.skipline.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.broker.session.SessionManager;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Erasure;
import dev.skipline.catalog.state.ErasureLog.BrokerRecord;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a broker's data directory in the catalog, so that an {@link Erasure} waits for it even
 * while it is down. After each purge it clears the broker's caches and redacts its statements.
 */
final class ErasureFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasureFollower.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** A purge, and whether the statements that ran when this broker learned of it have ended. */
  private record Purge(long position, BooleanSupplier haveStatementsEnded) {}

  private final CatalogClient catalog;
  private final String address;
  private final Path idFile;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("erasure-follower").daemon().factory());

  // Confined to the timer's thread.
  private @Nullable String directoryId;
  private @Nullable BrokerRecord ownRecord;
  private @Nullable Purge pendingPurge;
  private long retryNanos = System.nanoTime();

  ErasureFollower(CatalogClient catalog, NodeConfig config) {
    this.catalog = catalog;
    address = config.address().toString();
    idFile = config.dataDirectory().resolve("broker-id");
  }

  void start(SessionManager sessions) {
    var _ =
        timer.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(() -> pollCatalog(sessions)),
            0,
            POLL_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private void pollCatalog(SessionManager sessions) {
    CatalogState state = catalog.getCachedState();
    if (state.featureLevel() < Erasure.FEATURE_LEVEL || System.nanoTime() - retryNanos < 0) {
      return;
    }
    try {
      String id = readDirectoryId();
      BrokerRecord known = state.erasures().findBroker(id);
      // Brokers that were started on copies of one directory share a record, and each must clear.
      BrokerRecord previous = known == null || ownRecord == null ? known : ownRecord;
      long clearedPosition = previous == null ? 0 : previous.clearedPosition();
      if (previous != null && clearedPosition < state.erasures().getPurgePosition()) {
        clearedPosition = Math.max(clearedPosition, clearTraces(state, sessions));
      }
      BrokerRecord current = new BrokerRecord(id, address, clearedPosition);
      if (!current.equals(previous)
          || (known != null && known.clearedPosition() < clearedPosition)) {
        catalog.submitCommand(new CatalogCommand.RecordBroker(current));
        catalog.readState().close();
      }
      ownRecord = current;
    } catch (IOException | SqlException failure) {
      retryNanos = System.nanoTime() + RETRY_DELAY.toNanos();
      if (!timer.isShutdown()) {
        LOGGER.info("Cannot yet update this broker's record of erasures: {}", failure.toString());
      }
    }
  }

  private String readDirectoryId() throws IOException {
    if (directoryId == null) {
      if (!Files.exists(idFile)) {
        DurableFiles.writeFile(idFile, UUID.randomUUID().toString().getBytes(UTF_8));
      }
      directoryId = new String(Files.readAllBytes(idFile), UTF_8);
    }
    return directoryId;
  }

  /** Returns the position of the purge that it has cleared; 0 while earlier readers remain. */
  private long clearTraces(CatalogState state, SessionManager sessions) throws IOException {
    Purge purge = pendingPurge;
    if (purge == null) {
      purge = new Purge(state.erasures().getPurgePosition(), sessions.watchRunningStatements());
      pendingPurge = purge;
    }
    if (catalog.getOldestPosition() < purge.position || !purge.haveStatementsEnded.getAsBoolean()) {
      return 0;
    }
    pendingPurge = null;
    sessions.redactStatements();
    ErasableCaches.clearCaches();
    return purge.position;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
