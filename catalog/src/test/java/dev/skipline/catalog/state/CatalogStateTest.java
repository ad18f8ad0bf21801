package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogStateTest {
  private static final int DAY = TestCatalog.TODAY - 10;
  private static final int BASE = Projection.BASE_ID;
  private static final int INDEX = 1;

  private TestCatalog catalog = new TestCatalog(5, 3);
  private int nextFileIndex;
  private int partDay = DAY;

  @BeforeEach
  void createTable() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
  }

  /**
   * Every scenario also checks that a member or broker reaches the same state from any snapshot.
   */
  @AfterEach
  void checkReplayFromEverySnapshot() {
    CatalogState state = CatalogState.EMPTY;
    for (CatalogEntry entry : catalog.getEntries()) {
      state =
          CatalogCodec.decodeRecord(
                  CatalogSnapshot.class, CatalogCodec.encodeRecord(CatalogSnapshot.of(state)))
              .toState()
              .applyEntry(
                  CatalogCodec.decodeRecord(CatalogEntry.class, CatalogCodec.encodeRecord(entry)));
      assertThat(state.applyEntry(entry)).as("a retried request").isSameAs(state);
    }
    assertThat(CatalogSnapshot.of(state)).isEqualTo(CatalogSnapshot.of(catalog.getState()));
  }

  @Test
  void repeatedLoadReturnsItsFirstVersionAndAddsNothing() {
    assertThat(catalog.submitCommand(prepareLoad("a", "content", BASE))).isEqualTo(1);
    assertThat(catalog.submitCommand(prepareLoad("b", "content", BASE))).isEqualTo(2);
    Commit retry = prepareLoad("a", "content", BASE);

    assertThat(catalog.submitCommand(retry)).isEqualTo(1);
    assertThat(listParts(BASE)).hasSize(2);
    assertThat(catalog.getState().isWriteClosed(retry.writeId())).isTrue();
    assertRejected(
        prepareLoad("a", "content", BASE).withRemovedLoads(List.of("b")), "without replacing");
    assertRejected(prepareLoad("a", "other content", BASE), "different content");
  }

  @Test
  void truncateRevisesRowsAndSparesLaterLoads() {
    commitLoad("a", BASE);
    long tableId = catalog.getTable().schema().id();
    assertRejected(
        new CatalogCommand.ChangeSchema(new SchemaChange.TruncateTable(tableId, 0)),
        "committed after");
    assertThat(listParts(BASE)).hasSize(1);

    catalog.changeSchema(new SchemaChange.TruncateTable(tableId, 1));
    assertThat(listParts(BASE)).isEmpty();
    assertThat(catalog.getState().getRowRevision(tableId, DAY)).isEqualTo(1);
    assertThat(catalog.getState().retained().listParts(tableId)).hasSize(1);
    assertRejected(prepareLoad("a", "content", BASE), "was removed");
  }

  @Test
  void transactionIsOneVersionOrNothing() {
    commitLoad("a", BASE);
    long tableId = catalog.getTable().schema().id();
    long reservedId = catalog.submitCommand(new CatalogCommand.ReserveIds(false, 1));
    List<CatalogCommand> steps =
        List.of(
            new CatalogCommand.WithReservedIds(
                reservedId, 0, new CatalogCommand.ChangeSchema(TestCatalog.createTable("other"))),
            prepareLoad("b", "content", BASE),
            new CatalogCommand.ChangeSchema(new SchemaChange.TruncateTable(tableId, 1)),
            prepareLoad("c", "content", BASE));
    CatalogState before = catalog.getState();
    assertRejected(
        new CatalogCommand.CommitTransaction(
            List.of(steps.get(0), steps.get(1), prepareLoad("a", "content", BASE))),
        "another transaction");
    assertThat(catalog.getState().tables()).isEqualTo(before.tables());

    assertThat(catalog.submitCommand(new CatalogCommand.CommitTransaction(steps))).isEqualTo(2);
    assertThat(catalog.getState().getTable(reservedId).schema().name()).isEqualTo("other");
    assertThat(listParts(BASE)).hasSize(1);
    assertThat(catalog.getState().retained().listParts(tableId)).hasSize(2);
  }

  @Test
  void violatedInvariantIsNotReportedAsConflict() {
    long first = commitLoad("a", BASE);
    long second = commitLoad("b", BASE);
    CatalogState state = catalog.getState();
    List<Part> inputs = listParts(BASE);
    // No retry can make a write own the files of another.
    Commit foreign =
        Commit.of(catalog.beginWrite(), catalog.getTable().schema(), List.of(), inputs)
            .withLoad("foreign", "");
    assertThat(getRejection(foreign).getState()).isEqualTo(SqlState.INTERNAL_ERROR);

    Commit lossyMerge = prepareRewrite(inputs, BASE, 19, first, second);
    assertThatThrownBy(
            () -> CommitConflicts.checkRetryable(getRejection(lossyMerge), lossyMerge, state))
        .hasFieldOrPropertyWithValue("state", SqlState.INTERNAL_ERROR)
        .hasMessageContaining("row count");

    Commit lateMerge = prepareRewrite(inputs, BASE, 20, first, second);
    catalog.submitCommand(prepareRewrite(inputs, BASE, 20, first, second));
    CommitConflicts.checkRetryable(getRejection(lateMerge), lateMerge, state);
  }

  @Test
  void backgroundCommitYieldsToAReservationInItsDay() {
    long first = commitLoad("a", BASE);
    long second = commitLoad("b", BASE);
    List<Part> inputs = listParts(BASE);
    long third = commitLoad("c", BASE);
    catalog.submitCommand(new CatalogCommand.RaiseFeatureLevel(RowConflicts.FEATURE_LEVEL));
    Commit merge = prepareRewrite(inputs, BASE, 20, first, second).withYield(catalog.getState());
    long deletingWriteId = catalog.beginWrite();
    for (long writeId : List.of(deletingWriteId, merge.writeId())) {
      catalog.submitCommand(new CatalogCommand.ReserveLoads(writeId, List.of(third), false));
    }
    assertRejected(merge, "yields");
    catalog.submitCommand(new CatalogCommand.AbortWrite(deletingWriteId));
    catalog.submitCommand(merge);
    assertThat(listParts(BASE)).hasSize(2);
  }

  @Test
  void backgroundBuildYieldsToAReservationInItsDay() {
    long load = commitLoad("a", BASE);
    createIndex();
    catalog.submitCommand(new CatalogCommand.RaiseFeatureLevel(RowConflicts.FEATURE_LEVEL));
    Commit build = prepareRewrite(List.of(), INDEX, 10, load).withYield(catalog.getState());
    catalog.submitCommand(
        new CatalogCommand.ReserveLoads(catalog.beginWrite(), List.of(load), false));
    assertRejected(build, "yields");
  }

  /** An expected failure of V31. */
  @Test
  void backgroundCommitYieldsBeforeTheUpgradeIsFinalized() {
    catalog = new TestCatalog(5, 3, RowConflicts.FEATURE_LEVEL - 1);
    createTable();
    long first = commitLoad("a", BASE);
    long second = commitLoad("b", BASE);
    Commit merge =
        prepareRewrite(listParts(BASE), BASE, 20, first, second).withYield(catalog.getState());
    catalog.submitCommand(
        new CatalogCommand.ReserveLoads(catalog.beginWrite(), List.of(first), false));
    assertThatThrownBy(() -> assertRejected(merge, "yields"), "V31 no longer fails")
        .isInstanceOf(AssertionError.class);
    assertThat(listParts(BASE)).hasSize(1);
  }

  private SqlException getRejection(Commit commit) {
    return catchThrowableOfType(SqlException.class, () -> catalog.submitCommand(commit));
  }

  @Test
  void abortedWriteCannotCommit() {
    Commit late = prepareLoad("a", "content", BASE);
    catalog.submitCommand(new CatalogCommand.AbortWrite(late.writeId()));
    assertRejected(late, "aborted");
    assertThat(getRejection(late).getState()).isEqualTo(SqlState.CLUSTER_UNAVAILABLE);
  }

  @Test
  void loadMustCoverAnIndexCreatedMeanwhile() {
    Commit stale = prepareLoad("a", "content", BASE);
    createIndex();
    assertRejected(stale, "changed during write");
    assertRejected(prepareLoad("a", "content", BASE), "would cover loads []");
    assertThat(catalog.getState().isWriteClosed(stale.writeId())).isFalse();
    assertThat(catalog.submitCommand(prepareLoad("a", "content", BASE, INDEX))).isEqualTo(1);
  }

  @Test
  void backfillIsReadyOnlyWhenCompleteAndNeverDoubled() {
    long first = commitLoad("a", BASE);
    long second = commitLoad("b", BASE);
    createIndex();
    assertRejected(
        prepareRewrite(List.of(), INDEX, 10, first).withReadyProjection(INDEX), "would cover");
    catalog.submitCommand(prepareRewrite(List.of(), INDEX, 10, first));
    assertRejected(prepareRewrite(List.of(), INDEX, 20, first, second), "already covers");
    catalog.submitCommand(prepareRewrite(List.of(), INDEX, 10, second).withReadyProjection(INDEX));

    assertThat(catalog.getTable().schema().projections().getFirst().ready()).isTrue();
    assertThat(catalog.getState().loadVersion()).isEqualTo(2);
  }

  @Test
  void learningSettingThatEqualsTheDefaultIsStored() {
    assertThat(CatalogSnapshot.of(catalog.getState()).learning()).isNull();
    catalog.changeSchema(new SchemaChange.SetLearning(LearningSettings.Field.ENABLED, 1));
    assertThat(CatalogSnapshot.of(catalog.getState()).learning())
        .isEqualTo(catalog.getState().learning());
  }

  @Test
  void learnedRollupMayLagButNeverOutlivesItsRows() {
    catalog.changeSchema(new SchemaChange.SetLearning(LearningSettings.Field.ENABLED, 1));
    long first = commitLoad("a", BASE);
    Commit concurrentLoad = prepareLoad("b", "content", BASE);
    long tableId = catalog.getTable().schema().id();
    Projection.Rollup rollup =
        Projection.Rollup.create("", List.of(), List.of(AggregateCall.COUNT_ROWS), "", null);
    catalog.changeSchema(
        new SchemaChange.CreateLearnedProjection(
            tableId,
            new LearnedProjection(
                rollup, LearnedProjection.ALL_DAYS, 1, LearnedProjection.Mode.AUTOMATIC, null)));
    int learnedId = catalog.getTable().learnedProjections().getFirst().id();
    long second = concurrentLoad.writeId();
    assertRejected(prepareRewrite(List.of(), learnedId, 1, second), "has a load that day");
    catalog.submitCommand(concurrentLoad);
    catalog.submitCommand(prepareRewrite(List.of(), learnedId, 1, first));
    assertRejected(prepareRewrite(List.of(), learnedId, 1, first, second), "already covers");

    Commit concurrentBuild = prepareRewrite(List.of(), learnedId, 1, second);
    Part outdated = listParts(learnedId).getFirst();
    catalog.submitCommand(
        prepareRemoval(listParts(BASE).subList(0, 1)).withRemovedLoads(List.of("a")));
    assertThat(listParts(learnedId)).isEmpty();
    assertThat(catalog.getState().getNodeFiles(1).collectTombstonedFiles())
        .contains(outdated.getId());
    assertRejected(concurrentBuild, "were removed or restored");

    catalog.changeSchema(
        new SchemaChange.AlterLearnedProjection(
            tableId, learnedId, LearnedProjection.Mode.PINNED, null));
    catalog.changeSchema(
        new SchemaChange.DropLearnedProjection(
            tableId, learnedId, LearnedProjection.Mode.AUTOMATIC));
    catalog.changeSchema(new SchemaChange.SetLearning(LearningSettings.Field.ENABLED, 0));
    CatalogState decoded =
        CatalogCodec.decodeRecord(
                CatalogSnapshot.class,
                CatalogCodec.encodeRecord(CatalogSnapshot.of(catalog.getState())))
            .toState();
    assertThat(decoded.getTable(tableId).learnedProjections())
        .hasSize(1)
        .isEqualTo(catalog.getTable().learnedProjections());
    assertThat(decoded.learning().isEnabled()).isFalse();
    assertRejected(concurrentBuild.withRowRevisions(catalog.getState()), "does not exist");
  }

  @Test
  void compactionKeepsRowsAndConflictsWithRemoval() {
    long first = commitLoad("a", BASE);
    long second = commitLoad("b", BASE);
    List<Part> inputs = listParts(BASE);
    assertRejected(prepareRewrite(inputs, BASE, 19, first, second), "row count");
    assertRejected(prepareRewrite(inputs, BASE, 20, first), "would hold loads");
    catalog.submitCommand(prepareRewrite(inputs, BASE, 20, first, second));
    assertThat(catalog.getState().getNodeFiles(1).collectTombstonedFiles()).hasSize(2);

    assertRejected(
        prepareRemoval(inputs.subList(0, 1)).withRemovedLoads(List.of("a")), "no longer live");
    assertRejected(prepareRemoval(List.of()).withRemovedLoads(List.of("a")), "would hold loads");
    Commit removal =
        prepareRewrite(listParts(BASE), BASE, 10, second).withRemovedLoads(List.of("a"));
    assertRejected(removal, "would not be retained");
    Part extracted = createPart(removal.writeId(), BASE, 10, first);
    assertThat(catalog.submitCommand(removal.withRetainedParts(List.of(extracted)))).isEqualTo(3);
    assertThat(catalog.submitCommand(prepareRemoval(List.of()).withRemovedLoads(List.of("a"))))
        .isEqualTo(3);
    assertRejected(prepareRemoval(List.of()).withRemovedLoads(List.of("c")), "has no load");
    assertRejected(prepareLoad("c", "content", BASE).withRemovedLoads(List.of("a")), "has no load");
    assertRejected(prepareLoad("a", "content", BASE), "was removed");
    assertThat(catalog.submitCommand(prepareLoad("a", "corrected", BASE))).isEqualTo(4);
  }

  @Test
  void retentionRemovesOnlyExpiredDaysOfAllProjections() {
    createIndex();
    commitLoad("a", BASE, INDEX);
    List<Part> parts = List.of(listParts(BASE).getFirst(), listParts(INDEX).getFirst());
    long tableId = catalog.getTable().schema().id();
    for (int retentionDays : List.of(11, TestCatalog.TODAY - parts.getFirst().day())) {
      catalog.changeSchema(new SchemaChange.SetRetention(tableId, retentionDays));
      assertRejected(prepareRemoval(parts).withRetention(), "within the retention");
    }
    catalog.changeSchema(new SchemaChange.SetRetention(tableId, 5));
    assertRejected(prepareRemoval(listParts(BASE)).withRetention(), "would cover");

    assertThat(catalog.submitCommand(prepareRemoval(parts).withRetention())).isEqualTo(2);
    assertThat(catalog.getState().getNodeFiles(1).tombstones()).isEmpty();
    catalog.changeSchema(new SchemaChange.PurgeRemoval(getRemovalId()));
    assertThat(catalog.getState().getNodeFiles(1).storedBytes()).isZero();
  }

  @Test
  void buildFailsIfRowsOfItsDayWereRemovedOrRestored() {
    long first = commitLoad("a", BASE);
    commitLoad("b", BASE);
    createIndex();
    Commit beforeRemoval = prepareRewrite(List.of(), INDEX, 10, first);
    catalog.submitCommand(
        prepareRemoval(listParts(BASE).subList(1, 2)).withRemovedLoads(List.of("b")));
    assertRejected(beforeRemoval, "removed or restored");

    Commit beforeRestore = prepareRewrite(List.of(), INDEX, 10, first);
    catalog.submitCommand(prepareRemoval(List.of()).withRestoredRemoval(getRemovalId()));
    assertRejected(beforeRestore, "removed or restored");

    Commit beforeLoad = prepareRewrite(List.of(), INDEX, 10, first);
    long third = commitLoad("c", BASE, INDEX);
    catalog.submitCommand(prepareRewrite(listParts(BASE).subList(2, 3), BASE, 10, third));
    catalog.submitCommand(beforeLoad);
    assertThat(catalog.getState().getRowRevision(catalog.getTable().schema().id(), DAY))
        .isEqualTo(2);
  }

  @Test
  void delayedRemovalSparesALoadThatWasRestored() {
    commitLoad("a", BASE);
    Commit delayed =
        prepareRemoval(listParts(BASE))
            .withRemovedLoads(List.of("a"))
            .withRowRevisions(catalog.getState());
    catalog.submitCommand(prepareRemoval(listParts(BASE)).withRemovedLoads(List.of("a")));
    catalog.submitCommand(prepareRemoval(List.of()).withRestoredRemoval(getRemovalId()));
    assertRejected(delayed, "restored or committed after");
  }

  @Test
  void transactionChecksRowsThatChangedAfterItsSubmission() {
    commitLoad("a", BASE);
    long tableId = catalog.getTable().schema().id();
    var move = new CatalogCommand.CheckRows(tableId, 1, 0L, true);
    var erasure = new CatalogCommand.CheckRows(tableId, 1, null, true);
    commitLoad("b", BASE);
    catalog.submitCommand(new CatalogCommand.CommitTransaction(List.of(move, erasure)));
    catalog.submitCommand(
        prepareRemoval(listParts(BASE).subList(1, 2)).withRemovedLoads(List.of("b")));
    assertRejected(new CatalogCommand.CommitTransaction(List.of(move)), "removed or restored");
    catalog.submitCommand(new CatalogCommand.CommitTransaction(List.of(erasure)));
    catalog.submitCommand(prepareRemoval(List.of()).withRestoredRemoval(getRemovalId()));
    assertRejected(new CatalogCommand.CommitTransaction(List.of(erasure)), "was restored");
  }

  @Test
  void gracePeriodCountsOnlyIntervalsThatBeganAfterTheRemoval() {
    commitLoad("a", BASE);
    Part part = listParts(BASE).getFirst();
    long tableId = catalog.getTable().schema().id();
    long endBeforeRemoval = catalog.getState().nextId();
    catalog.changeSchema(new SchemaChange.DropTable(tableId));
    var move =
        new ReplicaChange(
            tableId, PartReference.of(part), part.getId(), List.of(1, 2, 3), List.of(2, 3, 4));
    assertThat(
            catalog.submitCommand(
                new CatalogCommand.ChangeReplicas(catalog.getState().position(), List.of(move))))
        .isOne();

    long dayMillis = Duration.ofDays(1).toMillis();
    catalog.changeSchema(new SchemaChange.SetGracePeriod(1));
    catalog.submitCommand(new CatalogCommand.AgeRemovals(endBeforeRemoval, dayMillis));
    catalog.submitCommand(new CatalogCommand.AgeRemovals(getRemovalId() + 1, dayMillis - 1));
    assertThat(catalog.getState().getNodeFiles(4).tombstones()).isEmpty();
    catalog.submitCommand(new CatalogCommand.AgeRemovals(getRemovalId() + 1, 1));
    assertThat(catalog.getState().getNodeFiles(4).collectTombstonedFiles())
        .containsExactly(part.getId());
    assertThat(catalog.getState().getNodeFiles(4).storedBytes()).isZero();
    assertThat(catalog.getState().retained().partsByTable()).isEmpty();
  }

  @Test
  void entryOfTheFirstReleaseDeletesFilesAtOnce() {
    commitLoad("a", BASE);
    Commit removal = prepareRemoval(listParts(BASE)).withRemovedLoads(List.of("a"));
    CatalogState state = catalog.getState().applyEntry(new CatalogEntry("old", 0, removal, 0));
    assertThat(state.getNodeFiles(1).tombstones()).hasSize(1);
    assertThat(state.retained().removals()).isEmpty();
    assertThat(state.rowRevisions()).isEmpty();
    assertThat(state.nextId()).isEqualTo(catalog.getState().nextId());
  }

  @Test
  void copyAndTombstoneOfOneReplicaExcludeEachOther() {
    commitLoad("a", BASE);
    FileId fileId = listParts(BASE).getFirst().getId();
    long planned = catalog.getState().position();
    catalog.submitCommand(new CatalogCommand.TombstoneOrphans(planned, 4, List.of(fileId)));
    assertThat(changeReplicas(catalog.getState().position(), 2, 3, 4))
        .as("pending tombstone")
        .isZero();
    catalog.submitCommand(
        new CatalogCommand.ClearTombstones(Map.of(4, catalog.getState().position())));
    assertThat(changeReplicas(planned, 2, 3, 4)).as("executed tombstone").isZero();
    assertThat(changeReplicas(planned, 2, 3)).as("too few replicas").isZero();

    assertThat(changeReplicas(planned, 2, 3, 5)).isOne();
    catalog.submitCommand(new CatalogCommand.TombstoneOrphans(planned, 5, List.of(fileId)));
    assertThat(catalog.getState().getNodeFiles(5).tombstones()).isEmpty();
    assertThat(catalog.getState().getNodeFiles(1).collectTombstonedFiles()).containsExactly(fileId);
  }

  @Test
  void nodeLeavesOnlyWhenDrainedAndEnoughRemain() {
    commitLoad("a", BASE);
    catalog.submitCommand(new CatalogCommand.SetNodeHealth(Map.of(1, NodeHealth.DOWN)));
    catalog.submitCommand(new CatalogCommand.SetDraining(1, true));
    catalog.submitCommand(new CatalogCommand.SetDraining(4, true));
    assertRejected(new CatalogCommand.SetDraining(5, true), "would leave 2 nodes");
    assertRejected(new CatalogCommand.SetReplicaCount(4), "3 nodes for 4 replicas");
    assertRejected(new CatalogCommand.RemoveNode(1), "not drained");
    catalog.submitCommand(new CatalogCommand.RemoveNode(4));
    assertThat(catalog.getState().nodes()).containsOnlyKeys(1, 2, 3, 5);
  }

  @Test
  void rejectsDuplicateNamesAndLossOfTheLastAdministrator() {
    createIndex();
    assertRejected(
        new CatalogCommand.ChangeSchema(TestCatalog.createTable("by_time")), "already exists");
    assertRejected(new CatalogCommand.ChangeSchema(new SchemaChange.DropUser("admin")), "ADMIN");
  }

  private void assertRejected(CatalogCommand command, String message) {
    CatalogState before = catalog.getState();
    assertThatThrownBy(() -> catalog.submitCommand(command)).hasMessageContaining(message);
    assertThat(catalog.getState().tables()).isSameAs(before.tables());
    assertThat(catalog.getState().loadVersion()).isEqualTo(before.loadVersion());
  }

  @Test
  void restoreFailsIfAnotherRestoreRevivedItsIndexRows() {
    createIndex();
    long first = commitLoad("a", BASE, INDEX);
    long second = commitLoad("b", BASE, INDEX);
    catalog.submitCommand(prepareRewrite(listParts(INDEX), INDEX, 20, first, second));
    catalog.changeSchema(new SchemaChange.SetRetention(catalog.getTable().schema().id(), 5));
    catalog.submitCommand(
        prepareRemoval(PartSets.listParts(catalog.getTable().partsByProjection())).withRetention());
    long expiryId = getRemovalId();
    catalog.submitCommand(prepareRemoval(List.of()).withRemovedLoads(List.of("b")));
    Commit stale = prepareRewrite(List.of(), INDEX, 10, first).withRestoredRemoval(expiryId);
    catalog.submitCommand(prepareRemoval(List.of()).withRestoredRemoval(getRemovalId()));

    assertReplaysUnderEarlierRules(stale);
    assertRejected(stale, "have changed");
    catalog.submitCommand(prepareRemoval(List.of()).withRestoredRemoval(expiryId));
    assertThat(listParts(INDEX)).extracting(Part::rowCount).containsExactly(20L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void partialRemovalFailsIfBackfillIndexedItsRows(boolean isRetention) {
    partDay = Part.STRAY_DAY;
    long load = commitLoad("a", BASE);
    catalog.changeSchema(new SchemaChange.SetRetention(catalog.getTable().schema().id(), 5));
    createIndex();
    Commit stale = preparePartialRemoval(isRetention, load, BASE);
    catalog.submitCommand(prepareRewrite(List.of(), INDEX, 10, load).withReadyProjection(INDEX));

    assertReplaysUnderEarlierRules(stale);
    assertRejected(stale, "would keep rows");
    catalog.submitCommand(preparePartialRemoval(isRetention, load, BASE, INDEX));
    assertThat(listParts(INDEX)).extracting(Part::rowCount).containsExactly(6L);
  }

  /** Returns a commit that expires or discards four of the ten rows of {@code load}. */
  private Commit preparePartialRemoval(boolean isRetention, long load, int... projectionIds) {
    long writeId = catalog.beginWrite();
    Commit commit =
        Commit.of(
            writeId,
            catalog.getTable().schema(),
            PartSets.listParts(catalog.getTable().partsByProjection()),
            IntStream.of(projectionIds).mapToObj(id -> createPart(writeId, id, 6, load)).toList());
    return isRetention
        ? commit.withRetention().withRetainedParts(List.of(createPart(writeId, BASE, 4, load)))
        : commit.withDiscardedRows();
  }

  private void assertReplaysUnderEarlierRules(Commit commit) {
    CatalogState state = catalog.getState();
    var entry = new CatalogEntry("old", Duration.ofDays(TestCatalog.TODAY).toMillis(), commit, 1);
    assertThat(state.applyEntry(entry).findResult("old").getValueOrThrow())
        .isEqualTo(state.loadVersion() + 1);
  }

  private long getRemovalId() {
    return catalog.getState().retained().removals().lastKey();
  }

  private void createIndex() {
    catalog.changeSchema(
        new SchemaChange.CreateProjection(
            catalog.getTable().schema().id(),
            new Projection.Index(0, "by_time", false, List.of(1), List.of())));
  }

  private long changeReplicas(long plannedPosition, Integer... replicas) {
    Part part = listParts(BASE).getFirst();
    var change =
        new ReplicaChange(
            catalog.getTable().schema().id(),
            PartReference.of(part),
            part.getId(),
            part.manifest().replicas(),
            List.of(replicas));
    return catalog.submitCommand(
        new CatalogCommand.ChangeReplicas(plannedPosition, List.of(change)));
  }

  private List<Part> listParts(int projectionId) {
    return catalog.getTable().getParts(projectionId).streamParts().toList();
  }

  private long commitLoad(String loadId, int... projectionIds) {
    Commit commit = prepareLoad(loadId, "content", projectionIds);
    catalog.submitCommand(commit);
    return commit.writeId();
  }

  private Commit prepareLoad(String loadId, String digest, int... projectionIds) {
    long writeId = catalog.beginWrite();
    List<Part> parts =
        IntStream.of(projectionIds).mapToObj(id -> createPart(writeId, id, 10, writeId)).toList();
    return Commit.of(writeId, catalog.getTable().schema(), List.of(), parts)
        .withLoad(loadId, digest);
  }

  private Commit prepareRewrite(
      List<Part> removed, int projectionId, long rowCount, Long... loadNumbers) {
    long writeId = catalog.beginWrite();
    return Commit.of(
            writeId,
            catalog.getTable().schema(),
            removed,
            List.of(createPart(writeId, projectionId, rowCount, loadNumbers)))
        .withRowRevisions(catalog.getState());
  }

  private Commit prepareRemoval(List<Part> removed) {
    return Commit.of(catalog.beginWrite(), catalog.getTable().schema(), removed, List.of());
  }

  private Part createPart(long writeId, int projectionId, long rowCount, Long... loadNumbers) {
    StoredFile manifest =
        new StoredFile(new FileId(writeId, nextFileIndex++), 100, 0, List.of(1, 2, 3));
    return TestCatalog.createPart(
        projectionId, partDay, rowCount, List.of(loadNumbers), List.of(manifest));
  }
}
