package dev.skipline.catalog.raft;

import com.google.common.collect.AbstractIterator;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Reads the {@link LogRank} from a Ratis log, of which a restarted member has applied no entry. */
record LogInspector(RaftLog log, CatalogStateMachine stateMachine) {
  LogRank computeRank(long lastIndex, List<List<NodeAddress>> voterSets) {
    return LogRank.computeRank(hasStorageNodes(lastIndex), iterateBackward(lastIndex), voterSets);
  }

  LogRank computeCommandRank(long lastIndex) {
    return LogRank.computeCommandRank(hasStorageNodes(lastIndex), iterateBackward(lastIndex));
  }

  private boolean hasStorageNodes(long lastIndex) {
    long appliedIndex = stateMachine.getLastAppliedTermIndex().getIndex();
    if (!stateMachine.getAppliedLog().state().nodes().isEmpty()) {
      return true;
    }
    for (long index = appliedIndex + 1; index <= lastIndex; index++) {
      LogRecord record = findRecord(index);
      if (record != null) {
        CatalogEntry entry = record.entry();
        // A record without an entry is part of a restored state.
        if (entry == null || entry.command() instanceof CatalogCommand.RegisterNode) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns null unless the log has a command at {@code index}. */
  @Nullable String findRequestId(long index) {
    LogRecord record = findRecord(index);
    CatalogEntry entry = record == null ? null : record.entry();
    return entry == null ? null : entry.requestId();
  }

  private @Nullable LogRecord findRecord(long index) {
    LogEntryProto logEntry = findEntry(index);
    return logEntry == null || !logEntry.hasStateMachineLogEntry()
        ? null
        : CatalogCodec.decodeRecord(
            LogRecord.class, logEntry.getStateMachineLogEntry().getLogData().toByteArray());
  }

  /** Ends with the snapshot that replaces the purged entries. */
  private Iterator<LogRank.Entry> iterateBackward(long lastIndex) {
    return new AbstractIterator<>() {
      private long index = lastIndex;

      @Override
      protected LogRank.@Nullable Entry computeNext() {
        if (index < 0) {
          return endOfData();
        }
        LogEntryProto entry = findEntry(index--);
        if (entry != null) {
          return new LogRank.Entry(TermIndex.valueOf(entry), entry.hasConfigurationEntry());
        }
        index = -1;
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        return snapshot == null ? endOfData() : new LogRank.Entry(snapshot.getTermIndex(), false);
      }
    };
  }

  private @Nullable LogEntryProto findEntry(long index) {
    try {
      return log.get(index);
    } catch (IOException | IllegalStateException failure) {
      throw new SqlException(
          SqlState.CLUSTER_UNAVAILABLE, "cannot read the Raft log at index " + index, failure);
    }
  }
}
