package dev.skipline.catalog.state;

import dev.skipline.core.access.AccessCatalog;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.Set;

/** Applies {@link CatalogCommand.PublishBackup}: the last step of a restore from a backup. */
public final class BackupEditor {
  private BackupEditor() {}

  /** Throws unless a whole backup can replace the contents of {@code state} without any loss. */
  public static void checkEmpty(CatalogState state) {
    if (!state.isUnused()
        || state.users().size() > 1
        || !state.access().equals(AccessCatalog.INITIAL)) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a whole backup needs a new cluster, but this one has tables, views, schemas or users, or has had rows; restore single tables with --table");
    }
  }

  /**
   * Throws if {@code table}, or one of its projections, has the name of a relation or lacks its
   * schema.
   */
  public static void checkNamesAreFree(CatalogState state, TableSchema table) {
    CatalogEntry unappliedEntry = new CatalogEntry("", 0, new CatalogCommand.SkipIds(0));
    checkNames(new StateEditor(state, unappliedEntry), table);
  }

  private static void checkNames(StateEditor editor, TableSchema table) {
    int dot = table.name().indexOf('.');
    if (dot >= 0 && !editor.access.schemas().containsKey(table.name().substring(0, dot))) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT,
          "the schema of \"%s\" does not exist; create it, or give another name with --as",
          table.name());
    }
    new SchemaEditor(editor).checkNamesAreFree(table);
  }

  /** Returns the new load version. */
  static long publishBackup(StateEditor editor, CatalogCommand.PublishBackup command) {
    CatalogState previous = editor.previous;
    CatalogState backup =
        CatalogCodec.decodeRecord(
                CatalogSnapshot.class,
                PendingWrite.assembleDocument(editor, command.writeId(), command.pieceCount()))
            .toState();
    if (command.isWholeCatalog()) {
      checkEmpty(previous);
      editor.copyContents(backup);
      // The operator knows this password, and may not know the one in the backup.
      for (User administrator : previous.users().values()) {
        editor.users = editor.users.plus(administrator.name(), administrator);
      }
      editor.nextProjectionId = Math.max(editor.nextProjectionId, backup.nextProjectionId());
    }
    for (Table table : backup.tables().values()) {
      long tableId = table.schema().id();
      if (!command.isWholeCatalog()) {
        checkNames(editor, table.schema());
        editor.putTable(table);
        editor.loads = editor.loads.plus(tableId, backup.getLoads(tableId));
      }
      for (Part part : PartSets.listParts(table.partsByProjection())) {
        CatalogState.listFiles(part).forEach(file -> checkReplicas(previous, file, command));
        editor.assignPart(part);
      }
    }
    editor.openWrites = editor.openWrites.minus(command.writeId());
    editor.loadVersion = Math.max(previous.loadVersion(), backup.loadVersion()) + 1;
    return editor.loadVersion;
  }

  private static void checkReplicas(
      CatalogState state, StoredFile file, CatalogCommand.PublishBackup command) {
    if (file.id().writeId() != command.writeId()
        || Set.copyOf(file.replicas()).size() < state.replicaCount()
        || !file.replicas().stream()
            .allMatch(nodeId -> state.keepsUploads(nodeId, command.confirmedPosition()))) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "the replicas %s of restored file %s are not %d storage nodes that have stayed up",
          file.replicas(),
          file.id(),
          state.replicaCount());
    }
  }
}
