package dev.skipline.cluster.catalog.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.cluster.NodeConfig;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.rpc.RpcServer;
import dev.skipline.cluster.store.DurableFiles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link RaftMember} running, and routes the other members' calls to it. */
public final class RaftSupervisor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftSupervisor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(250);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);
  private static final long MIN_USABLE_BYTES = 4 << 20;

  private final NodeConfig config;
  private final RpcClient rpc;
  private final Path directory;
  private final Thread thread =
      Thread.ofPlatform().name("raft-supervisor").daemon().unstarted(this::superviseMember);
  private volatile RaftMember member;

  /** Opens the member's log, registers its methods with {@code server} and begins its recovery. */
  public RaftSupervisor(NodeConfig config, RpcServer server, RpcClient rpc) throws IOException {
    this.config = config;
    this.rpc = rpc;
    directory = config.dataDirectory().resolve("raft");
    member = openMember();
    server.registerBlocking(
        RaftTransport.REQUEST_VOTE, request -> member.getTransport().handleRequestVote(request));
    server.registerBlocking(
        RaftTransport.APPEND_ENTRIES,
        request -> member.getTransport().handleAppendEntries(request));
    server.registerBlocking(
        RaftTransport.INSTALL_SNAPSHOT,
        request -> member.getTransport().handleInstallSnapshot(request));

    server.registerBlocking(MemberStatus.RECOVER, request -> member.handleRecovery(request));
    thread.start();
  }

  public RaftMember getMember() {
    return member;
  }

  /**
   * Waits until the member has caught up, or has learned that it has yet to be added to the group.
   */
  public void awaitRecovery() throws InterruptedException {
    while (true) {
      RecoveryFloor floor = member.getTransport().findFloor();
      if (floor != null && (!floor.voter() || member.isCaughtUp())) {
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Sets a corrupt log or snapshot aside, so that the member recovers like one with an empty disk.
   */
  private RaftMember openMember() throws IOException {
    DurableFiles.createDirectories(directory);
    try {
      return new RaftMember(config, directory, rpc);
    } catch (IOException | RuntimeException failure) {
      if (config.catalogMembers().size() == 1
          || directory.toFile().getUsableSpace() < MIN_USABLE_BYTES
          || Throwables.getCausalChain(failure).stream()
              .anyMatch(RaftSupervisor::rulesOutCorruption)) {
        throw failure;
      }
      Path quarantine = directory.resolveSibling("raft-corrupt-" + System.currentTimeMillis());
      LOGGER.error("Moving the corrupt Raft storage to {}", quarantine, failure);
      Files.move(directory, quarantine);
      DurableFiles.createDirectories(directory);
      return new RaftMember(config, directory, rpc);
    }
  }

  /** Ratis reports damaged files with many exception types, so the other causes are listed. */
  private static boolean rulesOutCorruption(Throwable failure) {
    return failure instanceof Error
        || (failure instanceof FileSystemException && !(failure instanceof NoSuchFileException))
        || (failure instanceof SqlException error
            && error.getState() == SqlState.FEATURE_NOT_SUPPORTED);
  }

  private void superviseMember() {
    try {
      while (true) {
        if (member.isAlive()) {
          member.recoverFloor();
          LOGGER.info(
              "Catalog member {} joins the group at {}",
              config.address(),
              member.getTransport().findFloor());
        }
        while (member.isAlive()) {
          // Followers exchange no messages until an election, which should not wait for a
          // handshake.
          member.getVoterSets().forEach(voters -> voters.forEach(rpc::openConnection));
          Thread.sleep(SUPERVISION_INTERVAL);
        }
        try {
          LOGGER.warn("Restarting the Raft server after a failure");
          member.close();
          Thread.sleep(RESTART_DELAY);
          member = openMember();
        } catch (IOException | RuntimeException failure) {
          LOGGER.error("Cannot restart the Raft server", failure);
        }
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  @Override
  public void close() throws IOException {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
    member.close();
  }
}
