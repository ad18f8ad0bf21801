package dev.skipline.integration;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.CatalogAccess;
import java.nio.file.Path;

/** Adds the catalog's records of backups and restores to a compatibility archive. */
final class CompatibilityBackups {
  /** The location of the backup in the cluster's directory. Archives have it since version 6. */
  static final String DIRECTORY_NAME = "backup";

  private CompatibilityBackups() {}

  /** Leaves a running backup with a held part, and an unfinished restore, for the next snapshot. */
  static AutoCloseable beginBackupAndRestore(TestCluster cluster) throws Exception {
    cluster.executeSql("CREATE INDEX calls_held ON calls (account)");
    CatalogAccess access = cluster.getLocalCluster().getCatalogAccess();
    RpcClient rpc = new RpcClient(access.readClusterSecret());
    CatalogClient catalog = new CatalogClient(rpc, access.listMembers());
    long backupId =
        catalog.beginRenewedWrite(new CatalogCommand.BeginStagedWrite(CatalogState.NO_TABLE_ID));
    catalog.submitCommand(new CatalogCommand.HoldParts(backupId, backupId));
    cluster.executeSql("DROP INDEX calls_held");
    long restoreId =
        catalog.submitCommand(new CatalogCommand.BeginRestore("unfinished", false, 0, 1));
    catalog.submitCommand(new CatalogCommand.StageRestore(restoreId, 0, new byte[1]));
    return () -> {
      try (rpc;
          catalog) {
        catalog.submitCommand(new CatalogCommand.AbortWrite(backupId));
        catalog.submitCommand(new CatalogCommand.AbortWrite(restoreId));
      }
    };
  }

  /**
   * Logs a backup and the restore of a table, which it drops again. That takes two load versions.
   */
  static void writeBackupAndRestore(TestCluster cluster) throws Exception {
    Path directory = cluster.getLocalCluster().getDirectory();
    String location = directory.resolve(DIRECTORY_NAME).toString();
    String target = "--data-directory=" + directory;
    CommandResult.runSkipline("backup", "create", location, target).assertSuccess();
    CommandResult.runSkipline(
            "backup", "restore", location, target, "--table=calls", "--as=restored")
        .assertSuccess();
    cluster.executeSql("DROP TABLE restored CASCADE");
  }
}
