package dev.skipline.storage.part;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition and live parts at one catalog position.
 *
 * @param partsByProjection includes the parts of {@code learnedProjections}
 */
public record Table(
    TableSchema schema,
    Map<Integer, PartSet> partsByProjection,
    List<LearnedProjection> learnedProjections) {
  /** Creates a table without learned projections. */
  public Table(TableSchema schema, Map<Integer, PartSet> partsByProjection) {
    this(schema, partsByProjection, List.of());
  }

  public PartSet getParts(int projectionId) {
    return partsByProjection.getOrDefault(projectionId, PartSet.EMPTY);
  }

  /** Returns the parts of the base layout and of the declared projections, by projection. */
  public Stream<PartSet> streamDeclaredParts() {
    return schema.collectProjectionIds().stream().map(this::getParts);
  }

  public @Nullable LearnedProjection findLearnedProjection(int projectionId) {
    for (LearnedProjection learned : learnedProjections) {
      if (learned.projection().id() == projectionId) {
        return learned;
      }
    }
    return null;
  }

  /** Returns the indexes that queries may use. A learned one may cover only some loads. */
  public List<Projection.Index> listIndexes() {
    return Stream.concat(
            schema.projections().stream(),
            learnedProjections.stream()
                .filter(LearnedProjection::isUsable)
                .map(LearnedProjection::projection))
        .filter(projection -> projection instanceof Projection.Index && projection.ready())
        .map(Projection.Index.class::cast)
        .toList();
  }

  /** Returns the declared or learned index with this ID. */
  public Projection.Index getIndex(int projectionId) {
    LearnedProjection learned = findLearnedProjection(projectionId);
    return (Projection.Index)
        (learned != null
            ? learned.projection()
            : schema.projections().stream()
                .filter(index -> index.id() == projectionId)
                .findFirst()
                .orElseThrow());
  }

  /** Returns the first of the {@code dayCount} days that end with the newest rows up to today. */
  public int findFirstRecentDay(int dayCount) {
    if (dayCount == LearnedProjection.ALL_DAYS) {
      return Part.NO_DAY;
    }
    int today = (int) LocalDate.now(ZoneOffset.UTC).toEpochDay();
    Integer newestDay = getParts(Projection.BASE_ID).getPartsByDay().floorKey(today);
    return (int) Math.max(Part.NO_DAY, requireNonNullElse(newestDay, today) + 1L - dayCount);
  }

  public Table withSchema(TableSchema changed) {
    return new Table(changed, partsByProjection, learnedProjections);
  }

  public Table withParts(Map<Integer, PartSet> changed) {
    return new Table(schema, changed, learnedProjections);
  }

  public Table withLearnedProjections(List<LearnedProjection> changed) {
    return new Table(schema, partsByProjection, List.copyOf(changed));
  }

  /**
   * Returns the schema under which storage nodes can also build the selected learned projections.
   */
  public TableSchema createBuildSchema(IntPredicate isSelected) {
    List<Projection> projections = new ArrayList<>(schema.projections());
    learnedProjections.stream()
        .map(LearnedProjection::projection)
        .filter(projection -> isSelected.test(projection.id()))
        .forEach(projections::add);
    return schema.copyWith(copy -> copy.projections = projections);
  }
}
