package dev.skipline.catalog.raft;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.storage.io.DurableFiles;
import dev.skipline.storage.io.WriteGate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the Raft log to the catalog state, and writes and loads its snapshots. */
final class CatalogStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogStateMachine.class);

  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
  private volatile AppliedLog applied = AppliedLog.of(CatalogState.EMPTY);
  private volatile @Nullable DirectorySync directorySync;
  private volatile @Nullable ConfigurationFile configurationFile;
  private volatile @Nullable WriteGate snapshotGate;

  private volatile boolean logFailed;

  // Confined to Ratis's apply thread.
  private @Nullable ByteBuffer partialRestore;
  private @Nullable CompletableFuture<Long> runningSnapshot;

  AppliedLog getAppliedLog() {
    return applied;
  }

  DirectorySync getDirectorySync() {
    return requireNonNull(directorySync);
  }

  boolean hasLogFailed() {
    return logFailed;
  }

  /** After one failed write Ratis fails all later ones, but keeps the server running. */
  @Override
  public void notifyLogFailed(Throwable failure, @Nullable LogEntryProto entry) {
    if (!logFailed) {
      logFailed = true;
      LOGGER.error("Cannot write the Raft log: {}", failure.toString());
    }
  }

  /** Ratis calls it after each write of the {@link ConfigurationFile}. */
  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    try {
      requireNonNull(configurationFile)
          .writeEntry(
              LogEntryProto.newBuilder()
                  .setTerm(term)
                  .setIndex(index)
                  .setConfigurationEntry(configuration)
                  .build());
    } catch (IOException failure) {
      LOGGER.warn("Cannot add a checksum to the Raft configuration of index {}", index, failure);
    }
  }

  boolean isSnapshotIntact() {
    FileInfo file = snapshots.getLatestSnapshot().getFile();
    try {
      return MD5FileUtil.computeMd5ForFile(file.getPath().toFile()).equals(file.getFileDigest());
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    directorySync = new DirectorySync(storage.getStorageDir());
    configurationFile = new ConfigurationFile(storage.getStorageDir().getCurrentDir().toPath());
    snapshotGate = new WriteGate(storage.getStorageDir().getStateMachineDir().toPath());
    snapshots.init(storage);
    reinitialize();
  }

  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().transition(LifeCycle.State.STARTING);
    partialRestore = null;
    runningSnapshot = null;
    SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
    if (snapshot != null) {
      byte[] content = Files.readAllBytes(snapshot.getFile().getPath());
      applied = AppliedLog.of(CatalogCodec.decodeRecord(CatalogSnapshot.class, content).toState());
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  /**
   * Throws on failure, which stops the member; after a failed future Ratis would skip the entry.
   */
  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logEntry = transaction.getLogEntry();
    try {
      getDirectorySync().syncLog(logEntry.getTerm());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    applyRecord(logEntry);
    updateLastAppliedTermIndex(logEntry.getTerm(), logEntry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  private void applyRecord(LogEntryProto logEntry) {
    LogRecord record =
        CatalogCodec.decodeRecord(
            LogRecord.class, logEntry.getStateMachineLogEntry().getLogData().toByteArray());
    CatalogEntry entry = record.entry();
    if (entry != null) {
      partialRestore = null;
      applied = applied.applyEntry(entry, logEntry.getStateMachineLogEntry().getLogData().size());
    } else {
      applyRestoreChunk(requireNonNull(record.restoreChunk()));
    }
  }

  private void applyRestoreChunk(LogRecord.RestoreChunk chunk) {
    ByteBuffer buffer =
        chunk.offset() == 0 ? ByteBuffer.allocate(chunk.totalBytes()) : partialRestore;
    partialRestore = null;
    if (buffer == null || buffer.position() != chunk.offset()) {
      return;
    }
    if (buffer.put(chunk.content()).hasRemaining()) {
      partialRestore = buffer;
      return;
    }
    byte[] content = new byte[chunk.totalBytes()];
    buffer.get(0, content);
    applied = AppliedLog.of(CatalogCodec.decodeRecord(CatalogSnapshot.class, content).toState());
  }

  /**
   * Writes in the background, so that commits continue. Ratis calls again after each entry until it
   * gets an index, up to which it then purges the log.
   */
  @Override
  public long takeSnapshot() {
    CompletableFuture<Long> snapshot = runningSnapshot;
    if (snapshot != null && snapshot.isDone()) {
      runningSnapshot = null;
      return snapshot.join();
    }
    if (snapshot == null && partialRestore == null) {
      CatalogState state = applied.state();
      TermIndex lastApplied = getLastAppliedTermIndex();
      runningSnapshot =
          CompletableFuture.supplyAsync(
              () -> writeSnapshot(state, lastApplied),
              Thread.ofPlatform().name("catalog-snapshot").daemon()::start);
    }
    return RaftLog.INVALID_LOG_INDEX;
  }

  private long writeSnapshot(CatalogState state, TermIndex lastApplied) {
    Path path = snapshots.getSnapshotFile(lastApplied.getTerm(), lastApplied.getIndex()).toPath();
    try (var _ = requireNonNull(snapshotGate).acquirePermit()) {
      byte[] content = CatalogCodec.encodeRecord(CatalogSnapshot.of(state));
      MD5Hash digest = MD5Hash.newInstance(MD5FileUtil.newMD5().digest(content));
      getDirectorySync().restoreSnapshotDirectory();
      DurableFiles.writeFile(path, content);
      MD5FileUtil.saveMD5File(path.toFile(), digest);
      snapshots.updateLatestSnapshot(
          new SingleFileSnapshotInfo(new FileInfo(path, digest), lastApplied));
      return lastApplied.getIndex();
    } catch (IOException | IllegalStateException failure) {
      LOGGER.warn("Cannot write snapshot {}", path, failure);
      return RaftLog.INVALID_LOG_INDEX;
    }
  }

  /** Waits for a running snapshot, because the log's directory may be moved or reopened next. */
  @Override
  public void close() {
    WriteGate gate = snapshotGate;
    if (gate != null) {
      gate.close();
    }
  }
}
