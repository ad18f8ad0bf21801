package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackupHoldsTest {
  private final TestCatalog catalog = new TestCatalog(4, 1);

  @BeforeEach
  void createTable() {
    catalog.changeSchema(new SchemaChange.SetGracePeriod(0));
    catalog.changeSchema(TestCatalog.createTable("calls"));
  }

  @Test
  void keepsAPartUntilTheLastBackupThatSawItEnds() {
    Part part = loadPart();
    long firstId = beginBackup();
    long secondId = beginBackup();
    Part merged = rewritePart(part);
    long thirdId = beginBackup();
    dropTable();

    catalog.submitCommand(new CatalogCommand.AbortWrite(secondId));
    assertThat(collectTombstones(catalog.getState(), 1)).isEmpty();
    catalog.submitCommand(new CatalogCommand.AbortWrite(firstId));
    assertThat(collectTombstones(catalog.getState(), 1)).containsExactly(part.getId());
    catalog.submitCommand(new CatalogCommand.AbortWrite(thirdId));
    assertThat(collectTombstones(catalog.getState(), 1))
        .containsExactlyInAnyOrder(part.getId(), merged.getId());
    assertThat(catalog.getState().getNodeFiles(1).storedBytes()).isZero();
    assertThat(catalog.getState().retained().holds().toContents()).isNull();
  }

  @Test
  void keepsNoPartOfALaterWrite() {
    long backupId = beginBackup();
    Part part = loadPart();
    rewritePart(part);
    assertThat(collectTombstones(catalog.getState(), 1)).containsExactly(part.getId());
    assertThat(catalog.getState().openWrites()).containsKey(backupId);
  }

  @Test
  void repairsAHeldPartAndReleasesItsNewReplicas() {
    Part part = loadPart();
    long backupId = beginBackup();
    dropTable();
    var change =
        new ReplicaChange(
            CatalogState.NO_TABLE_ID,
            PartReference.of(part),
            part.getId(),
            List.of(1, 2, 3),
            List.of(2, 3, 4));
    assertThat(
            catalog.submitCommand(
                new CatalogCommand.ChangeReplicas(catalog.getState().position(), List.of(change))))
        .isOne();
    assertThat(collectTombstones(catalog.getState(), 1)).containsExactly(part.getId());
    assertThat(collectTombstones(catalog.getState(), 4)).isEmpty();

    catalog.submitCommand(new CatalogCommand.AbortWrite(backupId));
    assertThat(collectTombstones(catalog.getState(), 4)).containsExactly(part.getId());
    assertThat(catalog.getState().nodeFiles().values()).allMatch(files -> files.storedBytes() == 0);
  }

  @Test
  void holdSurvivesASnapshotAndEndsWithItsGeneration() {
    Part part = loadPart();
    beginBackup();
    dropTable();
    byte[] snapshot = CatalogCodec.encodeRecord(CatalogSnapshot.of(catalog.getState()));
    CatalogState state = CatalogCodec.decodeRecord(CatalogSnapshot.class, snapshot).toState();
    CatalogEntry entry = new CatalogEntry("next", 0, new CatalogCommand.ReserveIds(false, 1));

    assertThat(state.applyEntry(entry).retained().streamParts()).containsExactly(part);
    assertThat(collectTombstones(state.beginNewGeneration().applyEntry(entry), 1))
        .containsExactly(part.getId());
  }

  @Test
  void transactionCannotReuseTheIdOfARestoredTable() {
    CatalogState backup = BackupState.extractContents(catalog.getState());
    TestCatalog target = new TestCatalog(3, 1);
    long reservedId = target.submitCommand(new CatalogCommand.ReserveIds(false, 1));
    assertThat(reservedId).isEqualTo(catalog.getTable().schema().id());
    long writeId =
        target.submitCommand(new CatalogCommand.BeginRestore("key", true, backup.nextId(), 0));
    target.submitCommand(
        new CatalogCommand.StageRestore(
            writeId, 0, CatalogCodec.encodeRecord(CatalogSnapshot.of(backup))));
    target.submitCommand(
        new CatalogCommand.PublishRestore(writeId, 1, target.getState().position()));

    var create = new CatalogCommand.ChangeSchema(TestCatalog.createTable("other"));
    assertThatThrownBy(
            () -> target.submitCommand(new CatalogCommand.WithReservedIds(reservedId, 0, create)))
        .hasMessageContaining("was restored");
  }

  private long beginBackup() {
    long writeId =
        catalog.submitCommand(new CatalogCommand.BeginStagedWrite(CatalogState.NO_TABLE_ID));
    catalog.submitCommand(new CatalogCommand.HoldParts(writeId, catalog.getState().nextId()));
    return writeId;
  }

  private Part loadPart() {
    long writeId = catalog.beginWrite();
    Part part = createPart(writeId, List.of(writeId));
    catalog.submitCommand(
        Commit.of(writeId, catalog.getTable().schema(), List.of(), List.of(part))
            .withLoad("load-" + writeId, "digest"));
    return part;
  }

  private Part rewritePart(Part source) {
    long writeId = catalog.beginWrite();
    Part part = createPart(writeId, source.loadNumbers());
    catalog.submitCommand(
        Commit.of(writeId, catalog.getTable().schema(), List.of(source), List.of(part)));
    return part;
  }

  private void dropTable() {
    catalog.changeSchema(new SchemaChange.DropTable(catalog.getTable().schema().id()));
  }

  private static Part createPart(long writeId, List<Long> loadNumbers) {
    StoredFile manifest = new StoredFile(new FileId(writeId, 0), 100, 0, List.of(1, 2, 3));
    return TestCatalog.createPart(
        Projection.BASE_ID, TestCatalog.TODAY, 1, loadNumbers, List.of(manifest));
  }

  private static Set<FileId> collectTombstones(CatalogState state, int nodeId) {
    return state.getNodeFiles(nodeId).collectTombstonedFiles();
  }
}
