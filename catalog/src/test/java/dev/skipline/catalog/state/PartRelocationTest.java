package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Repair, and a running query, follow a file through the changes of its part. */
class PartRelocationTest {
  private static final List<Integer> ORIGINAL_REPLICAS = List.of(1, 2, 3);
  private static final List<Integer> REPAIRED_REPLICAS = List.of(4, 2, 3);

  enum Change {
    NONE,
    DROP_LOAD,
    DROP_TABLE,
    COMPACTION,
    COMPACTION_DURING_BACKUP
  }

  private TestCatalog catalog = new TestCatalog(4, 3);

  @ParameterizedTest
  @EnumSource
  void findsTheRepairedReplicasOfLiveRetainedAndReleasedParts(Change change) {
    Part part = loadPart();
    var repair = planRepair(part, part.manifest());
    applyChange(change, part);

    assertThat(catalog.submitCommand(repair)).isOne();
    assertThat(catalog.getState().findCurrentPart(part).manifest().replicas())
        .isEqualTo(REPAIRED_REPLICAS);
  }

  @ParameterizedTest
  @EnumSource
  void keepsACopyThatBeganBeforeDeletes(Change change) {
    Part part = loadPart();
    var repair = planRepair(part, part.segments().getFirst());
    applyChange(change, deleteRow(deleteRow(part)));

    assertThat(catalog.submitCommand(repair)).isOne();
    Part located = catalog.getState().findCurrentPart(part);
    assertThat(located.segments().getFirst().replicas()).isEqualTo(REPAIRED_REPLICAS);
    assertThat(located.deletions()).isNull();
    assertThat(catalog.getState().getNodeFiles(4).storedBytes())
        .isEqualTo(change == Change.COMPACTION ? 0 : 100);
  }

  @Test
  void distinguishesAPartFromItsSupersededVectorThatABackupHolds() {
    Part part = deleteRow(loadPart());
    var segmentRepair = planRepair(part, part.segments().getFirst());
    var vectorRepair = planRepair(part, part.deletions().file());
    beginBackup();
    deleteRow(part);

    assertThat(catalog.submitCommand(segmentRepair)).isOne();
    assertThat(catalog.submitCommand(vectorRepair)).isOne();
    assertThat(CatalogState.listFiles(catalog.getState().findCurrentPart(part)))
        .extracting(StoredFile::replicas)
        .containsExactly(REPAIRED_REPLICAS, ORIGINAL_REPLICAS, REPAIRED_REPLICAS);
  }

  @Test
  void tombstonesTheCopyOfAReleasedVector() {
    Part part = deleteRow(loadPart());
    StoredFile vector = part.deletions().file();
    var repair = planRepair(part, vector);
    deleteRow(part);

    assertThat(catalog.submitCommand(repair)).isOne();
    assertThat(catalog.getState().findCurrentFile(vector).replicas()).isEqualTo(REPAIRED_REPLICAS);
    assertThat(catalog.getState().getNodeFiles(4).storedBytes()).isZero();
    assertThat(catalog.getState().getNodeFiles(4).collectTombstonedFiles())
        .containsExactly(vector.id());
  }

  @Test
  void skipsTheCopyOfAFileWhoseTombstoneIsDue() {
    Part part = deleteRow(loadPart());
    var repair = planRepair(part, part.deletions().file());
    deleteRow(part);
    catalog.submitCommand(
        new CatalogCommand.ClearTombstones(Map.of(1, catalog.getState().position())));

    assertThat(catalog.submitCommand(repair)).isZero();
    assertThat(catalog.getState().released()).isEqualTo(ReleasedParts.EMPTY);
  }

  @Test
  void releasedPartLosesTheReplicaOfARemovedNode() {
    Part part = loadPart();
    catalog.changeSchema(new SchemaChange.SetGracePeriod(0));
    applyChange(Change.DROP_TABLE, part);
    catalog.submitCommand(new CatalogCommand.SetDraining(1, true));
    catalog.submitCommand(new CatalogCommand.RemoveNode(1));

    CatalogState state = CatalogSnapshot.of(catalog.getState()).toState();
    assertThat(CatalogState.listFiles(state.findCurrentPart(part)))
        .extracting(StoredFile::replicas)
        .containsOnly(List.of(2, 3));
  }

  @Test
  void requiresTheCurrentPartUntilTheUpgradeIsFinalized() {
    catalog = new TestCatalog(4, 3, 5);
    Part part = loadPart();
    var repair = planRepair(part, part.segments().getFirst());
    deleteRow(part);

    assertThat(catalog.submitCommand(repair)).isZero();
    ReplicaChange resolved = repair.changes().getFirst().resolvePart(catalog.getState());
    assertThat(
            catalog.submitCommand(
                new CatalogCommand.ChangeReplicas(repair.plannedPosition(), List.of(resolved))))
        .isOne();
  }

  private Part loadPart() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    long writeId = catalog.beginWrite();
    Part part = createPart(writeId, 10, List.of(writeId));
    catalog.submitCommand(
        Commit.of(writeId, catalog.getTable().schema(), List.of(), List.of(part))
            .withLoad("hour", "content"));
    return part;
  }

  private Part deleteRow(Part part) {
    long writeId = catalog.beginWrite();
    Part changed = part.hideRows(createFile(writeId, 0), 1);
    catalog.submitCommand(
        Commit.of(writeId, catalog.getTable().schema(), List.of(part), List.of(changed))
            .withDeletion(new Commit.Deletion(Map.of(part.loadNumbers().getFirst(), 1L), false))
            .withRowRevisions(catalog.getState()));
    return changed;
  }

  private void applyChange(Change change, Part part) {
    var schema = catalog.getTable().schema();
    switch (change) {
      case NONE -> {}
      case DROP_LOAD ->
          catalog.submitCommand(
              Commit.of(catalog.beginWrite(), schema, List.of(part), List.of())
                  .withRemovedLoads(List.of("hour")));
      case DROP_TABLE -> catalog.changeSchema(new SchemaChange.DropTable(schema.id()));
      case COMPACTION, COMPACTION_DURING_BACKUP -> {
        if (change == Change.COMPACTION_DURING_BACKUP) {
          beginBackup();
        }
        long writeId = catalog.beginWrite();
        Part merged = createPart(writeId, part.rowCount(), part.loadNumbers());
        catalog.submitCommand(
            Commit.of(writeId, schema, List.of(part), List.of(merged))
                .withRowRevisions(catalog.getState()));
      }
    }
  }

  private void beginBackup() {
    long backupId = catalog.beginWrite();
    catalog.submitCommand(new CatalogCommand.HoldParts(backupId, catalog.getState().nextId()));
  }

  private CatalogCommand.ChangeReplicas planRepair(Part part, StoredFile file) {
    return new CatalogCommand.ChangeReplicas(
        catalog.getState().position(),
        List.of(
            new ReplicaChange(
                catalog.getTable().schema().id(),
                PartReference.of(part),
                file.id(),
                ORIGINAL_REPLICAS,
                REPAIRED_REPLICAS)));
  }

  private static Part createPart(long writeId, long rowCount, List<Long> loadNumbers) {
    return TestCatalog.createPart(
        Projection.BASE_ID,
        TestCatalog.TODAY,
        rowCount,
        loadNumbers,
        List.of(createFile(writeId, 0), createFile(writeId, 1)));
  }

  private static StoredFile createFile(long writeId, int index) {
    return new StoredFile(new FileId(writeId, index), 100, 0, ORIGINAL_REPLICAS);
  }
}
