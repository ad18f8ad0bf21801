package dev.skipline.catalog.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.ColumnHistory;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Derives the state that a backup stores, and from it the state that a restore publishes. */
public final class BackupState {
  /** The limit of identifiers in SQL. */
  private static final int MAX_NAME_BYTES = 63;

  private BackupState() {}

  /**
   * Returns the {@linkplain StateEditor#copyContents contents} of {@code state} without removals
   * and learned parts. Of the learned projections, the pinned and the banned ones remain. So do the
   * erasures whose rows its parts may store, which a restore begins again.
   */
  public static CatalogState extractContents(CatalogState state) {
    StateEditor editor = createEmptyEditor(state);
    editor.copyContents(state);
    editor.retained = RetainedPartSet.EMPTY.withGracePeriod(state.retained().gracePeriodMillis());
    editor.rowRevisions = TreePMap.empty();
    editor.erasures = ErasureLog.EMPTY.withErasures(state.erasures().listPurging());
    for (Table table : state.tables().values()) {
      editor.putTable(
          new Table(
              table.schema(),
              Maps.toMap(table.schema().collectProjectionIds(), table::getParts),
              table.learnedProjections().stream()
                  .filter(learned -> learned.mode() != LearnedProjection.Mode.AUTOMATIC)
                  .toList()));
      ColumnRules.releaseDroppedColumns(editor, table.schema().id());
      if (state.featureLevel() >= LoadRecord.FEATURE_LEVEL) {
        putLoads(editor, table, UnrecordedErasures.listLoads(state, table));
      }
    }
    return buildState(editor);
  }

  /**
   * Returns {@code backup} as {@code target} must restore it. A backup from below {@link
   * LoadRecord#FEATURE_LEVEL} omits its complete erasures, so if its cluster {@code hadErasure},
   * each table counts as having had one.
   */
  public static CatalogState adaptToTarget(
      CatalogState backup, boolean hadErasure, CatalogState target) {
    int backupLevel = inferFeatureLevel(backup);
    if (backupLevel > target.featureLevel()) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the backup has feature level %d, and the cluster has level %d; finish the upgrade first",
          backupLevel,
          target.featureLevel());
    }
    if (backupLevel >= LoadRecord.FEATURE_LEVEL || !hadErasure) {
      return backup;
    }
    StateEditor editor = createEditor(backup);
    List<Erasure> erasures = new ArrayList<>(backup.erasures().erasures());
    for (Table table : backup.tables().values()) {
      long tableId = table.schema().id();
      List<LoadRecord> loads = List.copyOf(backup.getLoads(tableId).values());
      List<LoadRecord> erased = loads.stream().map(load -> load.recordErasure(table)).toList();
      if (target.featureLevel() >= LoadRecord.FEATURE_LEVEL) {
        putLoads(editor, table, erased);
      } else if (!erased.equals(loads)) {
        // Older nodes cannot read those records, so the restore begins an erasure instead.
        erasures.add(Erasure.create(0, tableId, table.schema().name(), 0));
      }
    }
    editor.erasures = editor.erasures.withErasures(erasures);
    return buildState(editor);
  }

  /** Some backups store level 0. The coverage of a load record then shows a later level. */
  private static int inferFeatureLevel(CatalogState backup) {
    boolean hasCoverage =
        backup.loads().values().stream()
            .flatMap(loads -> loads.values().stream())
            .map(LoadRecord::files)
            .anyMatch(files -> files != null && files.coverage() != null);
    return Math.max(backup.featureLevel(), hasCoverage ? LoadRecord.FEATURE_LEVEL : 0);
  }

  private static void putLoads(StateEditor editor, Table table, List<LoadRecord> loads) {
    long tableId = table.schema().id();
    editor.loads =
        editor
            .loads
            .minus(tableId)
            .plus(tableId, TreePMap.from(Maps.uniqueIndex(loads, LoadRecord::loadId)));
  }

  /**
   * Returns a state with only {@code table} of {@code backup}, its loads and its comments.
   *
   * @param newName null to keep all names
   * @param firstProjectionId the first of one unused ID for each projection
   */
  public static CatalogState extractTable(
      CatalogState backup,
      Table table,
      @Nullable RelationName newName,
      long tableId,
      int firstProjectionId) {
    TableSchema schema = table.schema();
    Namespace namespace = backup.namespace();
    Map<Long, Map<Integer, String>> comments = new HashMap<>();
    comments.put(tableId, namespace.getComments(schema.id()));
    List<Part> parts = new ArrayList<>(table.getParts(Projection.BASE_ID).streamParts().toList());
    int nextId = firstProjectionId;

    List<Projection> projections = new ArrayList<>();
    for (Projection original : schema.projections()) {
      int id = nextId++;
      String name =
          newName == null ? original.name() : deriveName(namespace, schema, original, newName, id);
      Projection projection = original.copyWith(id, name, original.ready());
      projections.add(projection);
      comments.put(
          Namespace.getCommentKey(projection),
          namespace.getComments(Namespace.getCommentKey(original)));
      table
          .getParts(original.id())
          .streamParts()
          .forEach(part -> parts.add(part.withProjectionId(id)));
    }
    List<LearnedProjection> learnedProjections = new ArrayList<>();
    for (LearnedProjection learned : table.learnedProjections()) {
      learnedProjections.add(LearningEditor.assignId(learned, nextId++));
    }

    StateEditor editor = createEmptyEditor(backup);
    TableSchema newSchema =
        schema.copyWith(copy -> {
          copy.id = tableId;
          copy.name = newName == null ? schema.name() : newName.toStoredName();
          copy.projections = projections;
        });
    editor.putTable(
        new Table(
            newSchema, PartSets.replaceParts(Map.of(), List.of(), parts), learnedProjections));
    Map<String, LoadRecord> loads = backup.getLoads(schema.id());
    editor.loads =
        editor.loads.plus(
            tableId,
            TreePMap.from(
                Maps.transformValues(loads, load -> load.replaceTableId(schema.id(), tableId))));
    if (backup.erasures().isPurging(schema.id())) {
      editor.erasures =
          ErasureLog.EMPTY.withErasures(List.of(Erasure.create(0, tableId, newSchema.name(), 0)));
    }
    editor.namespace =
        editor.namespace.copyWith(copy -> {
          copy.schemas.addAll(newName == null ? namespace.schemas() : Set.of(newName.schemaName()));
          copy.schemas.remove(Namespace.PUBLIC_SCHEMA);
          copy.relationComments.putAll(Maps.filterValues(comments, texts -> !texts.isEmpty()));
        });
    return buildState(editor);
  }

  /** The name of a relation, and that of its schema. */
  public record RelationName(String schemaName, String localName) {
    /**
     * Parses {@code name} or {@code schema.name}, in which no character is special but the first
     * dot.
     */
    public static RelationName parse(String text) {
      int dotIndex = text.indexOf('.');
      RelationName name =
          new RelationName(
              dotIndex < 0 ? Namespace.PUBLIC_SCHEMA : text.substring(0, dotIndex),
              text.substring(dotIndex + 1));
      checkArgument(
          isIdentifier(name.schemaName) && isIdentifier(name.localName),
          "\"%s\" is not NAME or SCHEMA.NAME with 1 to %s bytes each",
          text,
          MAX_NAME_BYTES);
      checkArgument(
          !name.schemaName.equals(Namespace.TEMPORARY_SCHEMA)
              && !Namespace.SYSTEM_SCHEMAS.contains(name.schemaName),
          "schema \"%s\" holds no permanent tables",
          name.schemaName);
      return name;
    }

    public String toStoredName() {
      return Namespace.createStoredName(schemaName, localName);
    }
  }

  /**
   * Returns {@code contents} with each file as {@code mapper} gives it, in the write {@code
   * writeId}.
   */
  public static CatalogState replaceFiles(
      CatalogState contents, long writeId, UnaryOperator<StoredFile> mapper) {
    StateEditor editor = createEditor(contents);
    for (Table table : contents.tables().values()) {
      List<Part> parts =
          PartSets.listParts(table.partsByProjection()).stream()
              .map(part -> part.mapFiles(mapper))
              .toList();
      ColumnHistory history = table.schema().getHistory();
      // One write has all parts now, so compaction sorts either all of them again or none.
      boolean hasOldSortOrder =
          table
              .getParts(Projection.BASE_ID)
              .streamParts()
              .anyMatch(part -> part.getWriteId() < history.firstClusteredWriteId());
      TableSchema schema =
          hasOldSortOrder
              ? table
                  .schema()
                  .copyWith(copy -> copy.history = history.withFirstClusteredWriteId(writeId + 1))
              : table.schema();
      editor.putTable(
          table.withSchema(schema).withParts(PartSets.replaceParts(Map.of(), List.of(), parts)));
    }
    return buildState(editor);
  }

  /** Returns the live parts of all tables, in an order that depends only on {@code state}. */
  public static List<Part> listParts(CatalogState state) {
    return state.tables().values().stream()
        .flatMap(table -> PartSets.listParts(table.partsByProjection()).stream())
        .toList();
  }

  /**
   * Turns {@code calls_hourly} of {@code calls} into {@code NEW_hourly}, and {@code x} into {@code
   * NEW_x}.
   */
  private static String deriveName(
      Namespace namespace, TableSchema table, Projection projection, RelationName newName, int id) {
    String prefix = namespace.getLocalName(table.name()) + "_";
    List<String> suffixes = new ArrayList<>();
    for (Projection other : table.projections()) {
      String name = namespace.getLocalName(other.name());
      suffixes.add(name.startsWith(prefix) ? name.substring(prefix.length()) : name);
    }
    String suffix = suffixes.get(table.projections().indexOf(projection));
    String localName = newName.localName() + "_" + suffix;
    boolean isUsable = isIdentifier(localName) && Collections.frequency(suffixes, suffix) == 1;
    return Namespace.createStoredName(
        newName.schemaName(), isUsable ? localName : "restored_" + id);
  }

  private static boolean isIdentifier(String text) {
    return !text.isEmpty() && Utf8.encodedLength(text) <= MAX_NAME_BYTES;
  }

  /** Returns an editor for changes that no entry makes. */
  static StateEditor createEditor(CatalogState state) {
    return new StateEditor(
        state, new CatalogEntry("", 0, new CatalogCommand.CommitTransaction(List.of())));
  }

  /**
   * Returns an editor of a state that has only the counters and feature level of {@code source}.
   */
  private static StateEditor createEmptyEditor(CatalogState source) {
    StateEditor editor =
        new StateEditor(
            CatalogState.EMPTY,
            new CatalogEntry("", 0, new CatalogCommand.RaiseFeatureLevel(source.featureLevel())));
    editor.applyCommand();
    editor.loadVersion = source.loadVersion();
    editor.nextId = source.nextId();
    editor.nextProjectionId = source.nextProjectionId();
    return editor;
  }

  private static CatalogState buildState(StateEditor editor) {
    return editor.buildState(0, RecentResults.EMPTY);
  }
}
