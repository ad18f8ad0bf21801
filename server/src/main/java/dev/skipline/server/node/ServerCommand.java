package dev.skipline.server.node;

import dev.skipline.cluster.NodeConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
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

  /** Closed on shutdown, the most recently started first. */
  private final Deque<AutoCloseable> services = new ConcurrentLinkedDeque<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = options.createNodeConfig();
    lockDataDirectory();
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeServices, "shutdown"));
    if (options.readyFile != null) {
      Files.writeString(options.readyFile, "");
    }
    getLogger().info("{} node {} is ready", options.role, config.address());
    Thread.currentThread().join();
    return 0;
  }

  /** Waits briefly, because a killed predecessor holds the lock until the kernel has removed it. */
  private void lockDataDirectory() throws IOException, InterruptedException {
    Files.createDirectories(options.dataDirectory);
    FileChannel lockFile =
        FileChannel.open(
            options.dataDirectory.resolve("process.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    services.push(lockFile);
    long deadline = System.nanoTime() + LOCK_TIMEOUT.toNanos();
    while (lockFile.tryLock() == null) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("another process is using " + options.dataDirectory);
      }
      Thread.sleep(50);
    }
  }

  private void closeServices() {
    for (AutoCloseable service : services) {
      try {
        service.close();
      } catch (Exception failure) {
        getLogger().warn("Cannot close {}", service.getClass().getSimpleName(), failure);
      }
    }
  }

  /** Not a static field, so that other commands do not pay for initializing the logging. */
  private static Logger getLogger() {
    return LoggerFactory.getLogger(ServerCommand.class);
  }
}
