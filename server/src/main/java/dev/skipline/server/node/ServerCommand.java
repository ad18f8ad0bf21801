package dev.skipline.server.node;

import dev.skipline.broker.Broker;
import dev.skipline.broker.querylog.QueryLogArchive;
import dev.skipline.broker.session.QueryWarmUp;
import dev.skipline.broker.session.SessionManager;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.server.http.ConsoleEndpoint;
import dev.skipline.server.http.HttpService;
import dev.skipline.server.http.MetricsEndpoint;
import dev.skipline.server.http.QueryEndpoint;
import dev.skipline.server.pgwire.PostgresServer;
import dev.skipline.server.session.Authenticator;
import dev.skipline.server.session.BrokerServices;
import dev.skipline.server.session.StatementMetrics;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.io.DiskStallProbe;
import dev.skipline.storage.io.DurableFiles;
import dev.skipline.storage.io.WriteGate;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs one node until the process is signalled. */
@Command(name = "server", description = "Runs one node of a deployment.", sortOptions = false)
public final class ServerCommand implements Callable<Integer> {
  /** The user that a new cluster starts with. */
  public static final String ADMIN_USER = "admin";

  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);

  @Mixin private ServerOptions options;

  /** Never closed: the lock must last as long as any thread of this process can write. */
  private @Nullable FileChannel lockFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = options.createNodeConfig();
    HostRequirements.checkHost(options.role, options.maxConnections);
    FatalErrors.enableExit();
    ShutdownHook shutdown = ShutdownHook.install();
    PauseMonitor.start();
    lockDataDirectory();
    deleteTemporaryFiles();
    if (options.readyFile != null) {
      Files.deleteIfExists(options.readyFile);
    }
    SSLContext tlsContext = options.loadClientTlsContext();
    HttpService http =
        HttpService.start(
            options.getHttpAddress(),
            tlsContext,
            options.getLoginTimeout(),
            options.getStallTimeout());
    MetricsEndpoint.register(http, options.readMetricsToken(), null);
    if (options.role == Role.BROKER) {
      startBroker(config, http, tlsContext, shutdown);
    } else if (options.role == Role.STORAGE) {
      DiskScheduler.SHARED.setLimits(options.getDiskLimits());
      DiskMetrics.registerMetrics(DiskScheduler.SHARED);
      StorageNode node =
          StorageNode.start(config, options.createSpillSpace(), options.getWarmUpLimit());

      shutdown.addService(node);
      node.warmUp(config);
      http.setReadinessCheck(node::checkReady);
    } else {
      CatalogNode node = CatalogNode.start(config, options.createAdminUser(), options.replicaCount);
      shutdown.addService(node);
      http.setReadinessCheck(addDiskCheck(node::checkReady));
    }
    shutdown.addService(() -> http.markUnavailable("the node is shutting down"));
    if (options.readyFile != null) {
      Files.writeString(options.readyFile, "");
    }
    getLogger().info("{} node {} is ready", options.role, config.address());
    Thread.currentThread().join();
    return 0;
  }

  private void startBroker(
      NodeConfig config, HttpService http, @Nullable SSLContext tlsContext, ShutdownHook shutdown)
      throws IOException, InterruptedException {
    SpillSpace spillSpace = options.createSpillSpace().withIoThreads();
    Broker broker = Broker.start(config, spillSpace);
    shutdown.addService(broker);
    QueryWarmUp warmUp = new QueryWarmUp(config.dataDirectory(), options.getWarmUpLimit());
    shutdown.addService(warmUp);
    SessionManager sessions =
        new SessionManager(
            broker,
            broker.getPeers(),
            warmUp,
            broker.getSystemTables(),
            spillSpace,
            new QueryLogArchive(
                config.dataDirectory().resolve("query-log"),
                Duration.ofDays(options.queryLogDays),
                (long) options.queryLogMebibytes << 20));
    shutdown.addService(sessions);
    broker.followErasures(sessions);
    broker.listenForPeers();
    Authenticator authenticator = new Authenticator(broker);
    BrokerServices brokerServices =
        new BrokerServices(
            sessions, authenticator, new StatementMetrics(PrometheusRegistry.defaultRegistry));
    Runnable readCatalog = () -> Authenticator.openSnapshot(broker).close();
    retryUntilAvailable(readCatalog);

    InetSocketAddress sqlAddress = new InetSocketAddress(options.bindHost, options.sqlPort);
    PostgresServer postgres =
        PostgresServer.start(
            new PostgresServer.Config(
                sqlAddress,
                tlsContext,
                options.maxConnections,
                options.getLoginTimeout(),
                options.getStallTimeout()),
            brokerServices);
    shutdown.addService(http);
    shutdown.addService(postgres);
    shutdown.addService(() -> http.beginDrain(PostgresServer.DRAIN_TIMEOUT));
    PrometheusRegistry.defaultRegistry.register(
        new BrokerMetrics(broker, postgres, brokerServices.sessions()));
    MetricsEndpoint.register(http, options.readMetricsToken(), authenticator);
    QueryEndpoint.register(http, brokerServices);
    ConsoleEndpoint.register(http);
    warmUp.replayQueries(sessions);
    http.setReadinessCheck(addDiskCheck(readCatalog));
  }

  /** Returns a readiness check that first fails if the data directory's disk hangs. */
  private Runnable addDiskCheck(Runnable check) {
    DiskStallProbe probe =
        DiskStallProbe.createForWrites(
            options.dataDirectory.resolve("write-probe"), new WriteGate(options.dataDirectory));
    return () -> {
      probe.awaitProbe();
      check.run();
    };
  }

  private static void retryUntilAvailable(Runnable readCatalog) throws InterruptedException {
    while (true) {
      try {
        readCatalog.run();
        return;
      } catch (SqlException unavailable) {
        getLogger().info("Waiting for the catalog: {}", unavailable.getMessage());
        Thread.sleep(100);
      }
    }
  }

  /** Closes the directory to other users, which also covers the files of earlier processes. */
  private void createDataDirectory() throws IOException {
    Files.createDirectories(options.dataDirectory);
    try {
      Files.setPosixFilePermissions(
          options.dataDirectory, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException failure) {
      // A volume may belong to another user. The launcher's umask then protects each new file.
      getLogger()
          .warn("Cannot set the mode of {} to 0700: {}", options.dataDirectory, failure.toString());
    }
  }

  /** A crash can leave a partial copy of the warm-up samples, which no erasure would reach. */
  private void deleteTemporaryFiles() {
    try {
      DurableFiles.deleteTemporaryFiles(options.dataDirectory);
    } catch (IOException failure) {
      getLogger()
          .warn(
              "Cannot delete the temporary files of {}: {}",
              options.dataDirectory,
              failure.toString());
    }
  }

  /** Waits briefly, because a killed predecessor holds the lock until the kernel has removed it. */
  private void lockDataDirectory() throws IOException, InterruptedException {
    createDataDirectory();
    lockFile =
        FileChannel.open(
            options.dataDirectory.resolve("process.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    long deadline = System.nanoTime() + LOCK_TIMEOUT.toNanos();
    while (lockFile.tryLock() == null) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("another process is using " + options.dataDirectory);
      }
      Thread.sleep(50);
    }
  }

  /** Not a static field, so that other commands do not pay for initializing the logging. */
  private static Logger getLogger() {
    return LoggerFactory.getLogger(ServerCommand.class);
  }
}
