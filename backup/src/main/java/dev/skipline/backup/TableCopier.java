package dev.skipline.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.catalog.state.CatalogSnapshot.TableContents;
import dev.skipline.core.access.AccessCatalog;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives a table of a backup the IDs and names under which it joins a cluster that has others. */
final class TableCopier {
  private TableCopier() {}

  static TableContents findTable(BackupContents contents, String name) {
    List<TableContents> tables = contents.snapshot().tables();
    return tables.stream()
        .filter(table -> table.schema().name().equals(toStoredName(name)))
        .findAny()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "backup %s has no table \"%s\"; its tables are %s"
                    .formatted(
                        contents.summary().name(),
                        name,
                        tables.stream().map(table -> table.schema().name()).toList())));
  }

  private static String toStoredName(String name) {
    checkArgument(name.matches("([^.]+\\.)?[^.].*"), "\"%s\" is not a table name", name);
    return name.replaceFirst("^" + AccessCatalog.PUBLIC_SCHEMA + "\\.", "");
  }

  /** Omits learned projections and, under a new name, the views whose text has the old one. */
  static TableContents copyTable(
      TableContents table, @Nullable String newName, ClusterAccess cluster) {
    TableSchema schema = table.schema();
    String name = newName == null ? schema.name() : toStoredName(newName);
    boolean isRenamed = !name.equals(schema.name());
    Map<Integer, Integer> projectionIds =
        new HashMap<>(Map.of(Projection.BASE_ID, Projection.BASE_ID));
    List<Projection> projections = new ArrayList<>();
    for (Projection projection : schema.projections()) {
      if (isRenamed && projection instanceof Projection.Rollup) {
        cluster
            .listener()
            .printNotice(
                "materialized view \"%s\" is omitted, since it names the table \"%s\""
                    .formatted(projection.name(), schema.name()));
        continue;
      }
      String localName = projection.name().substring(projection.name().indexOf('.') + 1);
      int id = (int) cluster.reserveId(true);
      projectionIds.put(projection.id(), id);
      projections.add(
          projection.copyWith(
              id, isRenamed ? name + "_" + localName : projection.name(), projection.ready()));
    }
    List<Part> parts = new ArrayList<>();
    for (Part part : table.parts()) {
      Integer projectionId = projectionIds.get(part.projectionId());
      if (projectionId != null) {
        parts.add(part.withProjectionId(projectionId));
      }
    }
    long tableId = cluster.reserveId(false);
    TableSchema copy =
        schema.copyWith(changed -> {
          changed.id = tableId;
          changed.name = name;
          changed.projections = projections;
        });
    return new TableContents(copy, parts, table.loads(), List.of());
  }
}
