package dev.skipline.storage.part;

import static java.util.Objects.requireNonNull;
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

  /** Returns the declared projections, and then the learned ones. */
  public Stream<Projection> streamProjections() {
    return Stream.concat(
        schema.projections().stream(),
        learnedProjections.stream().map(LearnedProjection::projection));
  }

  /** Returns null for the base layout and for an ID that the table does not have. */
  public @Nullable Projection findProjection(int projectionId) {
    return projectionId == Projection.BASE_ID
        ? null
        : streamProjections()
            .filter(projection -> projection.id() == projectionId)
            .findFirst()
            .orElse(null);
  }

  public @Nullable LearnedProjection findLearnedProjection(int projectionId) {
    for (LearnedProjection learned : learnedProjections) {
      if (learned.id() == projectionId) {
        return learned;
      }
    }
    return null;
  }

  public boolean isLearned(int projectionId) {
    return findLearnedProjection(projectionId) != null;
  }

  /** Returns the indexes that queries may use. A learned one may cover only some loads. */
  public List<Projection.Index> listIndexes() {
    List<Projection.Index> indexes = new ArrayList<>();
    for (Projection projection : schema.projections()) {
      if (projection instanceof Projection.Index index && index.ready()) {
        indexes.add(index);
      }
    }
    for (LearnedProjection learned : learnedProjections) {
      if (learned.projection() instanceof Projection.Index index
          && getParts(index.id()).getRowCount() > 0) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /** Returns the index with this ID. */
  public Projection.Index getIndex(int projectionId) {
    return (Projection.Index) requireNonNull(findProjection(projectionId));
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
    return schema.copyWith(copy ->
        learnedProjections.stream()
            .filter(learned -> isSelected.test(learned.id()))
            .forEach(learned -> copy.projections.add(learned.projection())));
  }
}
