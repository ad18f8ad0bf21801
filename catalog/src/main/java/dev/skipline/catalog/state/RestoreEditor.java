package dev.skipline.catalog.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies the commands of a restore from a backup. */
public final class RestoreEditor {
  private RestoreEditor() {}

  /** Throws if {@code state} has anything that {@code backup} would replace. */
  public static void checkTarget(CatalogState state, CatalogState backup, boolean isWholeCatalog) {
    if (isWholeCatalog) {
      checkEmpty(state);
      return;
    }
    StateEditor editor = BackupState.createEditor(state);
    for (Table table : backup.tables().values()) {
      for (String name : TableRules.listRelationNames(table.schema())) {
        String schemaName = backup.namespace().getSchemaName(name);
        state.namespace().checkSchema(schemaName);
        if (!state.namespace().getSchemaName(name).equals(schemaName)) {
          throw SqlException.of(
              SqlState.RESERVED_NAME,
              "relation name \"%s\" begins with the name of a schema and a dot",
              name);
        }
        TableRules.checkNameIsFree(editor, name);
      }
    }
  }

  private static void checkEmpty(CatalogState state) {
    if (!state.isUnused()
        || state.users().size() > 1
        || !state.namespace().schemas().isEmpty()
        || !state.namespace().views().isEmpty()) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a whole backup needs a new cluster, but this one has tables, views, schemas or users, or has had rows; restore single tables with --table");
    }
  }

  /**
   * Returns whether a new incarnation must record {@code firstId} before a restore takes its IDs
   * from there. A restore that accepts data loss could otherwise assign them again. Throws if the
   * cluster is in use, since a new incarnation would interrupt it.
   */
  public static boolean needsIncarnation(CatalogState state, long firstId) {
    if (!state.isInLaterIdRange(firstId)) {
      return false;
    }
    if (!state.isUnused()) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the backup's next ID %d is in a later range than this cluster's %d, because its source has run `admin restore --accept-data-loss`; restore it into that cluster or a new one",
          firstId,
          state.nextId());
    }
    return IncarnationStart.parseId(state.getIncarnationId()).importedId() < firstId;
  }

  static long beginRestore(StateEditor editor, CatalogCommand.BeginRestore command) {
    Map<Long, PendingRestore> restores = PendingRestore.collectRestores(editor.previous);
    for (Map.Entry<Long, PendingRestore> open : restores.entrySet()) {
      if (open.getValue().key().equals(command.key())) {
        return open.getKey();
      }
    }
    checkArgument(
        !needsIncarnation(editor.previous, command.firstId()),
        "the catalog's incarnation does not record the backup's next ID %s; run the restore again",
        command.firstId());
    if (command.isWholeCatalog()) {
      // Their IDs may be in this backup, and the disks may not hold the files of all.
      editor.openWrites = editor.openWrites.minusAll(restores.keySet());
    }
    // Restored rows carry the IDs of their loads, which no later load may get.
    editor.nextId = Math.max(editor.nextId, command.firstId());
    long tableId = editor.nextId++;
    long writeId = editor.nextId++;
    editor.openWrites = editor.openWrites.plus(writeId, tableId);
    PendingWrite.setRestore(
        editor,
        writeId,
        new PendingRestore(
            command.key(), command.isWholeCatalog(), editor.nextProjectionId, List.of()));
    editor.nextProjectionId += command.projectionIdCount();
    return writeId;
  }

  static void stagePiece(StateEditor editor, CatalogCommand.StageRestore piece) {
    PendingRestore restore = getRestore(editor, piece.writeId());
    List<CatalogCommand.StageRestore> pieces =
        new ArrayList<>(piece.index() == 0 ? List.of() : restore.pieces());
    PendingWrite.checkPieceCount(piece.writeId(), pieces.size(), piece.index());
    pieces.add(piece);
    PendingWrite.setRestore(
        editor,
        piece.writeId(),
        new PendingRestore(
            restore.key(),
            restore.isWholeCatalog(),
            restore.firstProjectionId(),
            List.copyOf(pieces)));
  }

  /** Returns the new load version. */
  static long publishRestore(StateEditor editor, CatalogCommand.PublishRestore command) {
    CatalogState previous = editor.previous;
    PendingRestore restore = getRestore(editor, command.writeId());
    PendingWrite.checkPieceCount(command.writeId(), restore.pieces().size(), command.pieceCount());
    byte[] document =
        Bytes.concat(
            restore.pieces().stream()
                .map(CatalogCommand.StageRestore::content)
                .toArray(byte[][]::new));
    CatalogState backup = CatalogCodec.decodeRecord(CatalogSnapshot.class, document).toState();
    checkTarget(previous, backup, restore.isWholeCatalog());
    if (restore.isWholeCatalog()) {
      editor.copyContents(backup);
      keepAdministrator(editor);
    } else {
      addTables(editor, backup);
    }
    for (Part part : BackupState.listParts(backup)) {
      CatalogState.listFiles(part).forEach(file -> checkReplicas(previous, file, command));
      editor.assignPart(part);
    }
    for (Table table : backup.tables().values()) {
      if (backup.erasures().isPurging(table.schema().id())) {
        new ErasureEditor(editor).addErasure(table.schema().id());
      }
    }
    editor.openWrites = editor.openWrites.minus(command.writeId());
    editor.loadVersion = Math.max(previous.loadVersion(), backup.loadVersion()) + 1;
    return editor.loadVersion;
  }

  /**
   * The operator knows the new cluster's password, and may not know the one in the backup. A user
   * of the same name without ADMIN stays, since those who can act as it must not gain that
   * privilege.
   */
  private static void keepAdministrator(StateEditor editor) {
    for (User administrator : editor.previous.users().values()) {
      User restored = editor.users.getOrDefault(administrator.name(), administrator);
      if (restored.hasPrivilege(User.Privilege.ADMIN)) {
        editor.users = editor.users.plus(administrator.name(), administrator);
      }
    }
  }

  private static void addTables(StateEditor editor, CatalogState backup) {
    backup.tables().values().forEach(editor::putTable);
    editor.loads = editor.loads.plusAll(backup.loads());
    editor.namespace =
        editor.namespace.copyWith(
            copy -> copy.relationComments.putAll(backup.namespace().relationComments()));
  }

  private static PendingRestore getRestore(StateEditor editor, long writeId) {
    PendingRestore restore = PendingWrite.getOpenWrite(editor, writeId).restore();
    checkArgument(restore != null, "write %s is no restore", writeId);
    return restore;
  }

  private static void checkReplicas(
      CatalogState state, StoredFile file, CatalogCommand.PublishRestore command) {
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

  /** Returns the ID that a transaction has reserved, unless a backup has brought it since. */
  static long checkIdIsFree(StateEditor editor, long id) {
    if (CatalogState.findTable(editor.tables, id) != null
        || editor.namespace.views().values().stream().anyMatch(view -> view.id() == id)
        || editor.users.values().stream().anyMatch(user -> user.id() == id)) {
      throw createIdConflictError(id);
    }
    return id;
  }

  /** Like {@link #checkIdIsFree}, for a projection. */
  static int checkProjectionIdIsFree(StateEditor editor, int id) {
    if (editor.tables.values().stream().anyMatch(table -> table.findProjection(id) != null)) {
      throw createIdConflictError(id);
    }
    return id;
  }

  private static SqlException createIdConflictError(long id) {
    return SqlException.of(
        SqlState.SERIALIZATION_FAILURE, "a backup with an object of ID %d was restored", id);
  }
}
