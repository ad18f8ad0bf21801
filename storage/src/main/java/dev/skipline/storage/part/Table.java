package dev.skipline.storage.part;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A table's definition and live parts at one catalog position. */
public record Table(TableSchema schema, Map<Integer, PartSet> partsByProjection) {

  public PartSet getParts(int projectionId) {
    return partsByProjection.getOrDefault(projectionId, PartSet.EMPTY);
  }

  /** Returns the parts of the base layout and of the declared projections, by projection. */
  public Stream<PartSet> streamDeclaredParts() {
    return schema.collectProjectionIds().stream().map(this::getParts);
  }

  /** Returns the indexes that queries may use. */
  public List<Projection.Index> listIndexes() {
    return schema.projections().stream()
        .filter(projection -> projection instanceof Projection.Index && projection.ready())
        .map(Projection.Index.class::cast)
        .toList();
  }

  /** Returns the index with this ID. */
  public Projection.Index getIndex(int projectionId) {
    return (Projection.Index)
        schema.projections().stream()
            .filter(index -> index.id() == projectionId)
            .findFirst()
            .orElseThrow();
  }

  /** Returns the first of the {@code dayCount} days that end with the newest rows up to today. */
  public int findFirstRecentDay(int dayCount) {
    int today = (int) LocalDate.now(ZoneOffset.UTC).toEpochDay();
    Integer newestDay = getParts(Projection.BASE_ID).getPartsByDay().floorKey(today);
    return (int) Math.max(Part.NO_DAY, requireNonNullElse(newestDay, today) + 1L - dayCount);
  }

  public Table withSchema(TableSchema changed) {
    return new Table(changed, partsByProjection);
  }

  public Table withParts(Map<Integer, PartSet> changed) {
    return new Table(schema, changed);
  }
}
