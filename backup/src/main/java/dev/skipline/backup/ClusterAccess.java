package dev.skipline.backup;

import dev.skipline.backup.store.StoreSource;
import dev.skipline.backup.transfer.FileMover;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.RpcClient;
import java.time.Duration;

/**
 * The cluster whose nodes move the files of a job.
 *
 * @param source the location of the job's repository
 * @param relaysAllFiles whether storage nodes get no access to that location
 * @param retryTimeout how long the job goes on without any progress
 */
public record ClusterAccess(
    RpcClient rpc,
    CatalogClient catalog,
    StoreSource source,
    boolean relaysAllFiles,
    Duration retryTimeout,
    BackupListener listener) {
  /** Returns the current state. It holds no lease, which would delay all deletions. */
  CatalogState readState() {
    try (CatalogLease lease = catalog.readState()) {
      return lease.getState();
    }
  }

  /** Like {@link #readState}, and throws unless every node understands backups. */
  CatalogState readUpgradedState() {
    CatalogState state = readState();
    if (state.featureLevel() < CatalogCommand.HoldParts.FEATURE_LEVEL) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "backups need feature level %d, and the cluster has level %d; finish the upgrade first",
          CatalogCommand.HoldParts.FEATURE_LEVEL,
          state.featureLevel());
    }
    return state;
  }

  /** Closes a write before the process exits. If that fails, the write expires with its lease. */
  void closeWrite(long writeId) {
    try {
      catalog.submitCommand(new CatalogCommand.AbortWrite(writeId));
    } catch (SqlException failure) {
      listener.printNotice("write " + writeId + " is left to expire: " + failure.getMessage());
    }
  }

  FileMover createMover(BackupRepository repository, FileMover.Probe probe) {
    return new FileMover(
        rpc,
        catalog,
        source,
        repository.getStore(),
        relaysAllFiles ? null : probe,
        listener::printNotice);
  }
}
