package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Atomically removes and adds parts of one table, and closes the write.
 *
 * <p>A failed precondition is a SERIALIZATION_FAILURE that leaves the write open, so that the
 * writer can complete its work and commit again; see {@link CommitConflicts}. The preconditions
 * are:
 *
 * <ul>
 *   <li>the table's epoch is {@code schemaEpoch};
 *   <li>every removed part is live;
 *   <li>no removed load was committed or restored after {@code snapshotVersion};
 *   <li>no load of the same content or files is newer than the load's {@code checkedVersion};
 *   <li>every replica of a new file is up, has no new disk, and has not registered since {@code
 *       confirmedPosition};
 *   <li>each day whose stored rows the writer read has the row revision that it names;
 *   <li>no projection gains a (day, load) pair that it already covers, unless a part with that pair
 *       is removed: a backfill must therefore add all parts of a pair in one commit;
 *   <li>afterwards each ready index covers exactly the pairs of the base layout, each other
 *       projection a subset of them, and no part holds a removed load.
 * </ul>
 *
 * <p>The commit discards the learned parts of each day whose row revision it increments, so a
 * writer that removes or restores rows ignores them. Only a {@link Deletion} can replace them.
 *
 * @param load the load whose rows {@code addedParts} introduce, under load number {@code writeId}
 * @param removedLoadIds loads whose rows the commit removes
 * @param readyProjectionId a projection whose backfill the commit completes
 * @param retention whether the removed parts are past the table's retention
 * @param retainedParts new base parts that do not become live: the removed loads' rows of those
 *     parts that also held other loads, or the rest of a {@link Restoration}'s mixed parts
 * @param restoredRemovalId a removal whose rows return; see {@link Restoration}
 * @param rowRevisions by day, the row revisions that the writer read; a missing one is 0
 * @param discardsLostRows whether the added parts lack rows of the removed ones that were lost
 * @param confirmedPosition every replica of a new file had its copy at some time after this
 *     position; null in the entries of earlier releases
 * @param overwrite the range whose rows it removes; {@code retainedParts} then has those of the
 *     parts that it divides
 * @param deletion null unless it is a DELETE; {@code retainedParts} then has the deleted rows
 * @param snapshotVersion the load version at which the writer chose the removed loads; null if
 *     there are none, and below {@link RowConflicts#FEATURE_LEVEL}
 * @param yieldsToReservations true or null; see {@link #withYield}
 * @param retainedRows by load number, the stray rows that a retention, or the rows that an
 *     overwrite, moves to its removal; null if they were not measured
 */
@Tag(1)
public record Commit(
    long writeId,
    long tableId,
    long schemaEpoch,
    List<PartReference> removedParts,
    List<Part> addedParts,
    @Nullable NewLoad load,
    @JsonAlias("removedLoadId") @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
        List<String> removedLoadIds,
    @Nullable Integer readyProjectionId,
    boolean retention,
    List<Part> retainedParts,
    @Nullable Long restoredRemovalId,
    Map<Integer, Long> rowRevisions,
    boolean discardsLostRows,
    @Nullable Long confirmedPosition,
    @Nullable RangeOverwrite overwrite,
    @Nullable Deletion deletion,
    @Nullable Long snapshotVersion,
    @Nullable Boolean yieldsToReservations,
    @Nullable Map<Long, LoadRows> retainedRows)
    implements CatalogCommand {
  /**
   * The rows that a DELETE removes. Only its commit may keep files of removed parts in new ones.
   *
   * <p>From {@link #LEARNED_PARTS_LEVEL}, the commit discards only the learned parts that share a
   * day and load with a removed base part, without naming them. Its added parts may include their
   * successors. A successor that conflicts with a concurrent change of the learned projections is
   * discarded too, and does not fail the commit.
   *
   * @param rowCountsByLoad by load number
   * @param retainsRows whether they are restorable for the grace period
   */
  public record Deletion(Map<Long, Long> rowCountsByLoad, boolean retainsRows) {
    /** The feature level of learned successors, and of {@link Commit#omitKeptSegments}. */
    public static final int LEARNED_PARTS_LEVEL = 6;

    public long countRows() {
      return rowCountsByLoad.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  /** Some rows of one load. {@code maxTime} is in the unit of the time column. */
  public record LoadRows(long rowCount, long maxTime) {
    public LoadRows merge(LoadRows other) {
      return new LoadRows(rowCount + other.rowCount, Math.max(maxTime, other.maxTime));
    }
  }

  /**
   * The identity of a load; see {@link LoadRecord}.
   *
   * @param contentDigests the {@linkplain LoadDigests#computeContentDigest content digests} that
   *     this release and earlier ones give its input
   * @param memberWriteIds the other writes whose rows it includes
   * @param reloadsExpiredRows whether the live load with its ID lacks rows that retention now keeps
   * @param checkedVersion the load version at which the writer looked for loads of the same content
   *     or files; the commit fails if a later version has added one. Null if they may repeat.
   */
  public record NewLoad(
      String loadId,
      String digest,
      int lastColumnId,
      @Nullable UniqueFile uniqueFile,
      @Nullable LoadOrigin origin,
      List<String> contentDigests,
      List<Long> memberWriteIds,
      boolean reloadsExpiredRows,
      @Nullable LoadedFiles files,
      @Nullable Long checkedVersion) {
    public NewLoad {
      contentDigests = requireNonNullElse(contentDigests, List.of());
      memberWriteIds = requireNonNullElse(memberWriteIds, List.of());
    }

    public static NewLoad of(
        String loadId,
        String digest,
        int lastColumnId,
        List<String> contentDigests,
        List<Long> memberWriteIds) {
      return new NewLoad(
          loadId,
          digest,
          lastColumnId,
          null,
          null,
          contentDigests,
          memberWriteIds,
          false,
          null,
          null);
    }

    /** Returns whether the stored {@code otherDigest} identifies this load's content. */
    public boolean matchesDigest(String otherDigest) {
      return digest.equals(otherDigest)
          || contentDigests.contains(LoadDigests.computeContentDigest(otherDigest));
    }

    public NewLoad withOrigin(LoadOrigin newOrigin) {
      return new NewLoad(
          loadId,
          digest,
          lastColumnId,
          uniqueFile,
          newOrigin,
          contentDigests,
          memberWriteIds,
          reloadsExpiredRows,
          files,
          checkedVersion);
    }

    public NewLoad withDuplicateCheck(
        @Nullable UniqueFile newUniqueFile,
        @Nullable LoadedFiles newFiles,
        @Nullable Long newCheckedVersion) {
      return new NewLoad(
          loadId,
          digest,
          lastColumnId,
          newUniqueFile,
          origin,
          contentDigests,
          memberWriteIds,
          reloadsExpiredRows,
          newFiles,
          newCheckedVersion);
    }

    public NewLoad withReloadOfExpiredRows() {
      return new NewLoad(
          loadId,
          digest,
          lastColumnId,
          uniqueFile,
          origin,
          contentDigests,
          memberWriteIds,
          true,
          files,
          checkedVersion);
    }
  }

  public Commit {
    removedLoadIds = requireNonNullElse(removedLoadIds, List.of());
    retainedParts = requireNonNullElse(retainedParts, List.of());
    rowRevisions = requireNonNullElse(rowRevisions, Map.of());
  }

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
        List.of(),
        null,
        false,
        List.of(),
        null,
        Map.of(),
        false,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  Commit withParts(List<PartReference> removed, List<Part> added, List<Part> retained) {
    return copyWith(copy -> {
      copy.removedParts = removed;
      copy.addedParts = added;
      copy.retainedParts = retained;
    });
  }

  public Commit withLoad(String loadId, String digest) {
    return withLoad(NewLoad.of(loadId, digest, 0, List.of(), List.of()));
  }

  public Commit withLoad(@Nullable NewLoad newLoad) {
    return copyWith(copy -> copy.load = newLoad);
  }

  public Commit withRemovedLoads(List<String> loadIds) {
    return copyWith(copy -> copy.removedLoadIds = loadIds);
  }

  public Commit withReadyProjection(int projectionId) {
    return copyWith(copy -> copy.readyProjectionId = projectionId);
  }

  public Commit withRetention() {
    return copyWith(copy -> copy.retention = true);
  }

  public Commit withOverwrite(RangeOverwrite newOverwrite) {
    return copyWith(copy -> copy.overwrite = newOverwrite);
  }

  public Commit withDeletion(Deletion newDeletion) {
    return copyWith(copy -> copy.deletion = newDeletion);
  }

  /**
   * Returns this DELETE without the segments of the parts that keep the manifest of a removed part,
   * from which the catalog takes them. Its size then does not depend on the number of segments.
   */
  public Commit omitKeptSegments(CatalogState state) {
    if (state.featureLevel() < Deletion.LEARNED_PARTS_LEVEL) {
      return this;
    }
    UnaryOperator<Part> omitSegments =
        part -> part.getWriteId() == writeId ? part : part.withLayout(List.of(), null);
    return withParts(
        removedParts,
        addedParts.stream().map(omitSegments).toList(),
        retainedParts.stream().map(omitSegments).toList());
  }

  public Commit withRetainedParts(List<Part> parts) {
    return copyWith(copy -> copy.retainedParts = parts);
  }

  public Commit withRetainedRows(@Nullable Map<Long, LoadRows> rowsByLoad) {
    return copyWith(copy -> copy.retainedRows = rowsByLoad);
  }

  public Commit withRestoredRemoval(long removalId) {
    return copyWith(copy -> copy.restoredRemovalId = removalId);
  }

  /** Names the row revisions and version of {@code state}, from which the writer read the table. */
  public Commit withRowRevisions(CatalogState state) {
    Map<Integer, Long> revisions = new TreeMap<>();
    collectReadDays().forEach(day -> revisions.put(day, state.getRowRevision(tableId, day)));
    boolean namesVersion =
        !removedLoadIds.isEmpty() && state.featureLevel() >= RowConflicts.FEATURE_LEVEL;
    return copyWith(copy -> {
      copy.rowRevisions = revisions;
      copy.snapshotVersion = namesVersion ? state.loadVersion() : null;
    });
  }

  /**
   * Returns this background commit with the precondition that no other write has reserved a load of
   * a day whose declared parts it changes. A transaction could not adapt its staged commit to it.
   * Below {@link RowConflicts#FEATURE_LEVEL} the catalog has no such precondition.
   */
  public Commit withYield(CatalogState state) {
    return state.featureLevel() < RowConflicts.FEATURE_LEVEL
        ? this
        : copyWith(copy -> copy.yieldsToReservations = true);
  }

  public Commit withDiscardedRows() {
    return copyWith(copy -> copy.discardsLostRows = true);
  }

  /** Returns this commit with each new part as {@code confirmPart} gives it. */
  public Commit withConfirmedReplicas(UnaryOperator<Part> confirmPart, long position) {
    return copyWith(copy -> {
      copy.addedParts = addedParts.stream().map(confirmPart).toList();
      copy.retainedParts = retainedParts.stream().map(confirmPart).toList();
      copy.confirmedPosition = position;
    });
  }

  /** Returns this commit without the precondition that its replicas have stayed up. */
  public Commit withoutConfirmation() {
    return copyWith(copy -> copy.confirmedPosition = null);
  }

  public List<StoredFile> listNewFiles() {
    return Stream.concat(addedParts.stream(), retainedParts.stream())
        .flatMap(part -> CatalogState.listFiles(part).stream())
        .filter(file -> deletion == null || file.id().writeId() == writeId)
        .toList();
  }

  /** Returns the days of the new parts that derive from stored rows. */
  Set<Integer> collectReadDays() {
    return Stream.concat(addedParts.stream(), retainedParts.stream())
        .filter(part -> !part.loadNumbers().equals(List.of(writeId)))
        .map(Part::day)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Commit copyWith(Consumer<Copy> change) {
    Copy copy = new Copy();
    change.accept(copy);
    return new Commit(
        writeId,
        tableId,
        schemaEpoch,
        copy.removedParts,
        copy.addedParts,
        copy.load,
        copy.removedLoadIds,
        copy.readyProjectionId,
        copy.retention,
        copy.retainedParts,
        copy.restoredRemovalId,
        copy.rowRevisions,
        copy.discardsLostRows,
        copy.confirmedPosition,
        copy.overwrite,
        copy.deletion,
        copy.snapshotVersion,
        copy.yieldsToReservations,
        copy.retainedRows);
  }

  /** The components that a copy may change. */
  private final class Copy {
    List<PartReference> removedParts = removedParts();
    List<Part> addedParts = addedParts();
    @Nullable NewLoad load = load();
    List<String> removedLoadIds = removedLoadIds();
    @Nullable Integer readyProjectionId = readyProjectionId();
    boolean retention = retention();
    List<Part> retainedParts = retainedParts();
    @Nullable Long restoredRemovalId = restoredRemovalId();
    Map<Integer, Long> rowRevisions = rowRevisions();
    boolean discardsLostRows = discardsLostRows();
    @Nullable Long confirmedPosition = confirmedPosition();
    @Nullable RangeOverwrite overwrite = overwrite();
    @Nullable Deletion deletion = deletion();
    @Nullable Long snapshotVersion = snapshotVersion();
    @Nullable Boolean yieldsToReservations = yieldsToReservations();
    @Nullable Map<Long, LoadRows> retainedRows = retainedRows();
  }
}
