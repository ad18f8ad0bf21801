package dev.skipline.catalog.raft;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.raft.MemberStatus.FoundingRequest;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link RaftMember} running in the right log, and routes the other members' calls to it.
 */
public final class RaftSupervisor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftSupervisor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(100);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final RpcClient rpc;
  private final RaftDirectory directory;
  private final MemberRecovery recovery;
  private final RecentCallers callers = new RecentCallers(Ticker.systemTicker());

  /** Ends the thread without an interrupt, which would close Ratis's file channels. */
  private final CountDownLatch closed = new CountDownLatch(1);

  private final Thread thread =
      FatalErrors.buildEssentialThread("raft-supervisor").unstarted(this::superviseMember);

  /** Replaced under the lock. */
  private volatile RaftMember member;

  /** Opens the member's log and registers its methods with {@code server}. */
  public RaftSupervisor(NodeConfig config, RpcServer server, RpcClient rpc) throws IOException {
    this.config = config;
    this.rpc = rpc;
    directory = new RaftDirectory(config.dataDirectory().resolve("raft"));
    recovery = new MemberRecovery(config, rpc, this);
    member = openMember();
    checkConfiguredMembers();
    server.registerBlocking(
        RaftTransport.REQUEST_VOTE, request -> member.getTransport().handleRequestVote(request));
    server.registerBlocking(
        RaftTransport.APPEND_ENTRIES,
        request -> member.getTransport().handleAppendEntries(request));
    server.registerBlocking(
        RaftTransport.INSTALL_SNAPSHOT,
        request -> member.getTransport().handleInstallSnapshot(request));
    server.registerBlocking(MemberStatus.GET, request -> member.handleStatusRequest(request));
    server.registerBlocking(MemberStatus.FOUND_LOG, this::foundLog);
    thread.start();
  }

  /** With an option that lists only this member, a disk from before the growth would serve. */
  private void checkConfiguredMembers() throws IOException {
    MemberStatus status = member.getStatus();
    if (config.catalogMembers().size() == 1
        && status.hasStoredVoter(config.address())
        && status.listVoters().size() > 1) {
      member.close();
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "--catalog lists only this member, but its log has the members %s; start it with all of them as --catalog",
          status.listVoters());
    }
  }

  public RaftMember getMember() {
    return member;
  }

  /** Waits until the member has caught up, or has learned that the group does not list it. */
  public void awaitRecovery() throws InterruptedException {
    while (true) {
      synchronized (this) {
        RecoveryFloor floor = member.getTransport().findFloor();
        if (floor == null ? recovery.isExcluded() : !floor.voter() || member.isCaughtUp()) {
          return;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Throws CLUSTER_UNAVAILABLE unless the group could rely on this member for a quorum. */
  public void checkReadiness() {
    MemberStatus status = member.getStatus();
    String problem = null;
    if (directory.isFull() || !member.isAlive()) {
      problem = "has a full disk or cannot write its log";
    } else if (!status.listVoters().contains(config.address())) {
      problem = "is not one of the members " + status.listVoters();
    } else if (!status.hasLeader()) {
      problem = "has no leader with a quorum, or was removed";
    } else if (!status.isCaughtUp()) {
      problem = "is catching up";
    }
    if (problem != null) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "catalog member %s %s", config.address(), problem);
    }
  }

  /**
   * Lets a restore find a leader after most members have moved; otherwise does nothing.
   *
   * @param hasStorageNodes whether a storage node with commit markers has contacted this member
   */
  public void prepareRestore(boolean hasStorageNodes) throws IOException {
    RaftMember current = member;
    if (!current.hasLeader()) {
      recovery.replaceMovedLogs(current, hasStorageNodes);
    }
  }

  synchronized Empty foundLog(FoundingRequest request) throws IOException {
    MemberStatus status =
        switchLog(
            request.runId(),
            TermIndex.valueOf(request.expectedLastLogTerm(), request.expectedLastLogIndex()),
            request.logId(),
            request.keepsEntries(),
            request.founders());
    member
        .getTransport()
        .setFloor(
            new RecoveryFloor(
                Math.max(request.term(), status.term()),
                TermIndex.valueOf(request.lastLogTerm(), request.lastLogIndex()),
                true));
    return Empty.INSTANCE;
  }

  /**
   * Reopens the member in the log {@code newId}, and returns its earlier status. Throws if that
   * differs from {@code runId} or {@code lastEntry}, on which the caller has decided.
   */
  synchronized MemberStatus switchLog(
      long runId, TermIndex lastEntry, LogId newId, boolean keepsEntries, List<NodeAddress> members)
      throws IOException {
    MemberStatus status = member.getStatus();
    checkUnchanged(
        status.runId() == runId && status.getLastEntry().equals(lastEntry) && !status.hasLeader());
    reopenMember(status, newId, keepsEntries, members);
    return status;
  }

  /** Like {@link #switchLog}, for a leader that had the status {@code expected}. */
  synchronized void replaceOutdatedLog(
      MemberStatus expected, LogId newId, List<NodeAddress> members) throws IOException {
    MemberStatus status = member.getStatus();
    checkUnchanged(
        status.runId() == expected.runId()
            && status.getLastEntry().equals(expected.getLastEntry())
            && member.getTransport().getMarkedPosition().get() == LeaderLog.UNVERIFIED);
    reopenMember(status, newId, false, members);
  }

  private void checkUnchanged(boolean isUnchanged) {
    if (!isUnchanged || closed.getCount() == 0) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "catalog member %s has changed state", config.address());
    }
  }

  private void reopenMember(
      MemberStatus status, LogId newId, boolean keepsEntries, List<NodeAddress> members)
      throws IOException {
    member.close();
    if (status.isEmpty()) {
      directory.deleteLog(status.logId());
    } else if (keepsEntries) {
      LOGGER.warn("Continuing the Raft log {} as {}", status.logId(), newId);
      directory.renameLog(status.logId(), newId);
    } else {
      LOGGER.warn(
          "The Raft log {} is superseded by {}, and was moved to {}",
          status.logId(),
          newId,
          directory.moveAside("raft-superseded"));
    }
    member = openLog(newId, RecoveryStep.listInitialMembers(config.catalogMembers(), members));
  }

  /**
   * Sets a corrupt log or snapshot aside, so that the member recovers like one with an empty disk.
   * Throws, and keeps the log, if the disk fails.
   */
  private RaftMember openMember() throws IOException {
    LogId logId = directory.findLogId();
    if (logId != null) {
      directory.syncLog(logId);
      try {
        return openStoredLog(logId);
      } catch (IOException | RuntimeException failure) {
        if (config.catalogMembers().size() == 1
            || directory.isFull()
            || Throwables.getCausalChain(failure).stream()
                .anyMatch(RaftSupervisor::rulesOutCorruption)) {
          throw failure;
        }
        // Ratis reports some I/O errors without their cause.
        directory.syncLog(logId);
        LOGGER.error(
            "Moved the corrupt Raft storage to {}",
            directory.moveAside("raft-corrupt-" + System.currentTimeMillis()),
            failure);
      }
    }
    return openLog(createLogId(System.currentTimeMillis()));
  }

  private RaftMember openStoredLog(LogId storedId) throws IOException {
    directory.verifyConfiguration(storedId);
    if (directory.hasDamagedMetadata(storedId)) {
      LOGGER.warn("Rebuilding the damaged term and vote file of the Raft log {}", storedId);
      directory.writeMetadata(storedId, 0);
    }
    RaftMember opened = openLog(storedId);
    MemberStatus status = opened.getStatus();
    boolean isAlone = status.listVoters().equals(List.of(config.address()));
    if (status.term() >= status.lastLogTerm() && !isAlone) {
      return opened;
    }
    opened.close();
    if (status.term() < status.lastLogTerm()) {
      directory.writeMetadata(storedId, status.lastLogTerm());
    }
    // A single member elects itself at once. If its disk is old, it would repeat a used term.
    // An empty log may have the generation of a catalog that this member had yet to be added to.
    long generation = status.isEmpty() ? System.currentTimeMillis() : storedId.generation();
    LogId logId = isAlone ? createLogId(generation) : storedId;
    directory.renameLog(storedId, logId);
    return openLog(logId);
  }

  private RaftMember openLog(LogId logId) throws IOException {
    return openLog(logId, config.catalogMembers());
  }

  private RaftMember openLog(LogId logId, List<NodeAddress> initialMembers) throws IOException {
    directory.raiseToFirstTerm(logId);
    return new RaftMember(config.address(), initialMembers, directory.path(), logId, rpc, callers);
  }

  static LogId createLogId(long generation) {
    return new LogId(generation, ThreadLocalRandom.current().nextLong());
  }

  /** Ratis reports damaged files with many exception types, so the other causes are listed. */
  private static boolean rulesOutCorruption(Throwable failure) {
    return failure instanceof Error
        || isSystemCallFailure(failure)
        || failure instanceof OverlappingFileLockException
        || (failure instanceof FileSystemException && !(failure instanceof NoSuchFileException))
        || (failure instanceof SqlException error
            && error.getState() == SqlState.FEATURE_NOT_SUPPORTED);
  }

  /** The JDK has no exception type for a failed read, write or fsync, but throws it natively. */
  private static boolean isSystemCallFailure(Throwable failure) {
    StackTraceElement[] frames = failure.getStackTrace();
    return failure instanceof IOException && frames.length > 0 && frames[0].isNativeMethod();
  }

  private void superviseMember() {
    do {
      try {
        RaftMember current = member;
        if (current.isAlive()) {
          // Followers exchange no messages until an election, which should not wait for a
          // handshake.
          current.getVoterSets().forEach(voters -> voters.forEach(rpc::openConnection));
          current.updateElectionTimeout();
          current.superviseRole();
          recovery.runStep(current);
        } else {
          restartMember(current);
        }
      } catch (SqlException failure) {
        LOGGER.info("Cannot recover the catalog member yet: {}", failure.getMessage());
      } catch (IOException | RuntimeException failure) {
        LOGGER.warn("Cannot recover the catalog member", failure);
      }
    } while (!Uninterruptibles.awaitUninterruptibly(closed, SUPERVISION_INTERVAL));
  }

  private synchronized void restartMember(RaftMember failed) throws IOException {
    if (failed.equals(member)) {
      LOGGER.warn("Restarting the Raft server after a failure");
      failed.close();
      if (!Uninterruptibles.awaitUninterruptibly(closed, RESTART_DELAY)) {
        member = openMember();
      }
    }
  }

  @Override
  public void close() throws IOException {
    closed.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
    synchronized (this) {
      member.close();
    }
  }
}
