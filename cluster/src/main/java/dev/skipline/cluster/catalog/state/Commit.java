package dev.skipline.cluster.catalog.state;

import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Atomically removes and adds parts of one table, and closes the write.
 *
 * <p>A failed precondition is a SERIALIZATION_FAILURE that leaves the write open, so that the
 * writer can complete its work and commit again. The preconditions are:
 *
 * <ul>
 *   <li>the write is open, and the table's epoch is {@code schemaEpoch};
 *   <li>every removed part is live;
 *   <li>no projection gains a (day, load) pair that it already covers, unless a part with that pair
 *       is removed: a backfill must therefore add all parts of a pair in one commit;
 *   <li>afterwards each ready projection covers exactly the pairs of the base layout, each other
 *       projection a subset of them, and no part holds the removed load.
 * </ul>
 *
 * @param load the load whose rows {@code addedParts} introduce, under load number {@code writeId}
 * @param removedLoadId a load whose rows the commit removes
 * @param readyProjectionId a projection whose backfill the commit completes
 * @param retention whether the removed parts are past the table's retention
 */
public record Commit(
    long writeId,
    long tableId,
    long schemaEpoch,
    List<PartReference> removedParts,
    List<Part> addedParts,
    @Nullable NewLoad load,
    @Nullable String removedLoadId,
    @Nullable Integer readyProjectionId,
    boolean retention)
    implements CatalogCommand {
  /** The identity of a load; see {@link LoadRecord}. */
  public record NewLoad(String loadId, String digest) {}

  /** Creates a commit that changes no rows: a compaction or a step of a backfill. */
  public static Commit of(long writeId, TableSchema schema, List<Part> removed, List<Part> added) {
    List<PartReference> references = removed.stream().map(PartReference::of).toList();
    return new Commit(
        writeId,
        schema.id(),
        schema.epoch(),
        references,
        List.copyOf(added),
        null,
        null,
        null,
        false);
  }

  public Commit withLoad(String loadId, String digest) {
    return copyWith(new NewLoad(loadId, digest), removedLoadId, readyProjectionId, retention);
  }

  public Commit withRemovedLoad(@Nullable String loadId) {
    return copyWith(load, loadId, readyProjectionId, retention);
  }

  public Commit withReadyProjection(int projectionId) {
    return copyWith(load, removedLoadId, projectionId, retention);
  }

  public Commit withRetention() {
    return copyWith(load, removedLoadId, readyProjectionId, true);
  }

  private Commit copyWith(
      @Nullable NewLoad load,
      @Nullable String removedLoadId,
      @Nullable Integer readyProjectionId,
      boolean retention) {
    return new Commit(
        writeId,
        tableId,
        schemaEpoch,
        removedParts,
        addedParts,
        load,
        removedLoadId,
        readyProjectionId,
        retention);
  }
}
