package dev.skipline.catalog.state;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Rows or a column that one commit removed, and that stay restorable until their grace period ends.
 *
 * @param id never reused
 * @param schema the definition of a dropped table. Otherwise it has only the ID and name of the
 *     table and of the projections of {@code parts}, since a snapshot has one copy per removal.
 * @param loads the removed loads, without the content that they superseded; for a dropped table,
 *     all its load records
 * @param parts parts of the {@link RetainedPartSet} that hold the removed rows and no others. The
 *     base layout is complete; a projection may lack any (day, load) pair.
 * @param remainingMillis the rest of the grace period
 */
public record Removal(
    long id,
    Kind kind,
    TableSchema schema,
    long timeMillis,
    long loadVersion,
    List<LoadRecord> loads,
    List<PartReference> parts,
    long remainingMillis) {
  /** Also reduces each removal of an earlier release while its snapshot is being decoded. */
  public Removal {
    if (kind != Kind.DROP_TABLE && !schema.columns().isEmpty()) {
      schema = reduceToNames(schema, parts);
      loads = loads.stream().map(LoadRecord::withoutSupersededContent).toList();
    }
  }

  private static TableSchema reduceToNames(TableSchema schema, List<PartReference> parts) {
    Set<Integer> projectionIds =
        parts.stream().map(PartReference::projectionId).collect(Collectors.toSet());
    List<Projection> projections =
        schema.projections().stream()
            .filter(projection -> projectionIds.contains(projection.id()))
            .<Projection>map(projection ->
                new Projection.Rollup(
                    projection.id(),
                    projection.name(),
                    false,
                    List.of(),
                    List.of(),
                    "",
                    null,
                    0,
                    null))
            .toList();
    return new TableSchema(
        schema.id(), schema.name(), schema.epoch(), List.of(), null, List.of(), projections, 0);
  }

  /** The cause of a removal. */
  public enum Kind {
    @Tag(1)
    DROP_TABLE,
    @Tag(2)
    DROP_LOAD,
    @Tag(3)
    REPLACEMENT,
    @Tag(4)
    RETENTION,
    @Tag(100)
    TRUNCATE,
    @Tag(101)
    DELETE,
    /** It has no parts: the values stay in the table, which lists the column in its history. */
    @Tag(120)
    DROP_COLUMN,
    @Tag(140)
    OVERWRITE;

    /** Returns whether it removes some rows of loads that stay live. */
    boolean keepsLoads() {
      return this == RETENTION || dividesDays();
    }

    /** Returns whether it removes only some of the rows that a load has in a day. */
    public boolean dividesDays() {
      return this == OVERWRITE || this == DELETE;
    }
  }

  /** Returns the numbers of the table's loads that are live once this removal is restored. */
  public Set<Long> collectRestorableLoads(CatalogState state) {
    return (kind.keepsLoads() ? state.getLoads(schema.id()).values() : loads)
        .stream()
            .filter(load -> !load.removed())
            .map(LoadRecord::loadNumber)
            .collect(Collectors.toSet());
  }

  /** Returns the live loads that stand in for the removed ones, which a restore removes. */
  public List<LoadRecord> listSuccessors(CatalogState state) {
    if (kind == Kind.OVERWRITE) {
      return state.getLoads(schema.id()).values().stream()
          .filter(load ->
              !load.removed()
                  && load.getOverwrites().applied().stream()
                      .anyMatch(overwrite -> overwrite.loadVersion() == loadVersion))
          .toList();
    }
    if (kind != Kind.REPLACEMENT) {
      return List.of();
    }
    Set<Long> roots = LoadRecord.collectRoots(loads);
    return state.getLoads(schema.id()).values().stream()
        .filter(load -> !load.removed() && load.listRoots().stream().anyMatch(roots::contains))
        .toList();
  }

  Removal copyWith(List<PartReference> parts, long remainingMillis) {
    return new Removal(id, kind, schema, timeMillis, loadVersion, loads, parts, remainingMillis);
  }
}
