package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.maintenance.CompactionPolicy;
import dev.skipline.catalog.state.BackupState.RelationName;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearnedProjection.Mode;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackupStateTest {
  private final TestCatalog catalog = new TestCatalog(3, 1);

  @BeforeEach
  void createTable() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    long writeId = catalog.beginWrite();
    catalog.submitCommand(
        createCommit(writeId, Projection.BASE_ID, writeId).withLoad("load", "digest"));
  }

  @Test
  void keepsPinsAndBansWithoutTheirParts() {
    long loadNumber = BackupState.listParts(catalog.getState()).getFirst().loadNumbers().getFirst();
    for (Mode mode : Mode.values()) {
      var learned = new LearnedProjection(createIndex(""), 1, 1, mode, null);
      catalog.changeSchema(
          new SchemaChange.CreateLearnedProjection(catalog.getTable().schema().id(), learned));
      if (mode != Mode.BANNED) {
        int projectionId = catalog.getTable().learnedProjections().getLast().id();
        catalog.submitCommand(createCommit(catalog.beginWrite(), projectionId, loadNumber));
      }
    }
    CatalogState backup = BackupState.extractContents(catalog.getState());
    assertThat(BackupState.listParts(backup))
        .extracting(Part::projectionId)
        .containsExactly(Projection.BASE_ID);

    Table table =
        BackupState.extractTable(backup, backup.tables().get("calls"), null, 50, 70).getTable(50);
    assertThat(table.learnedProjections())
        .extracting(learned -> learned.projection().name() + " " + learned.mode())
        .containsExactly("learned_70 PINNED", "learned_71 BANNED");
  }

  /** In another cluster, the ID of a source table can be that of any table. */
  @Test
  void restoredCopyNamesNoOtherTableAsItsSource() {
    TableSchema schema = catalog.getTable().schema();
    LoadedFiles files =
        LoadedFiles.of(List.of(), LoadedFiles.Coverage.ALL_FILES, List.of(schema.id(), 50L), null);
    catalog.submitCommand(
        Commit.of(catalog.beginWrite(), schema, List.of(), List.of())
            .withLoad(
                TestCatalog.createLoad("copy", "other", 0).withDuplicateCheck(null, files, null)));
    CatalogState restored =
        BackupState.extractTable(catalog.getState(), catalog.getTable(), null, 60, 70);
    assertThat(restored.getLoads(60).get("copy").listSourceTableIds()).containsExactly(60L, -1L);
  }

  @Test
  void givesProjectionsDistinctNamesOfValidLength() {
    for (String name : List.of("calls_a", "b", "calls_c", "c", "d".repeat(63))) {
      catalog.changeSchema(
          new SchemaChange.CreateProjection(catalog.getTable().schema().id(), createIndex(name)));
    }
    CatalogState restored =
        BackupState.extractTable(
            catalog.getState(), catalog.getTable(), RelationName.parse("old.x"), 50, 70);
    assertThat(TableRules.listRelationNames(restored.getTable(50).schema()))
        .containsExactly(
            "old.x", "old.x_a", "old.x_b", "old.restored_72", "old.restored_73", "old.restored_74");
  }

  @Test
  void partsOfAnEarlierSortOrderAreStillRewritten() {
    catalog.changeSchema(
        new SchemaChange.SetClusterColumns(catalog.getTable().schema().id(), List.of(1)));
    CatalogState restored =
        BackupState.replaceFiles(
            catalog.getState(),
            100,
            file -> new StoredFile(new FileId(100, 0), 1, 0, file.replicas()));
    assertThat(CompactionPolicy.countPendingMerges(restored.tables().get("calls"))).isOne();
  }

  @Test
  void restoreKeepsTheAdministratorButPromotesNoUser() {
    User administrator = new User("admin", 7, "old verifier", Set.of(User.Privilege.ADMIN));
    assertThat(restoreUser(administrator)).isEqualTo(TestCatalog.ADMINISTRATOR);
    User reader = new User("admin", 7, "old verifier", Set.of(User.Privilege.READ));
    assertThat(restoreUser(reader)).isEqualTo(reader);
  }

  @Test
  void restoreFromALaterGenerationNeedsANewClusterThatHasRecordedIt() {
    long sourceNextId = CatalogState.EMPTY.beginNewGeneration().nextId();
    var command = new CatalogCommand.BeginRestore("key", false, sourceNextId, 0);
    assertThatThrownBy(() -> catalog.submitCommand(command))
        .hasMessageContaining("restore it into that cluster or a new one");
    assertThatThrownBy(() -> new TestCatalog(3, 1).submitCommand(command))
        .hasMessageContaining("does not record");
  }

  private static User restoreUser(User user) {
    CatalogState backup =
        CatalogState.EMPTY.applyEntry(
            new CatalogEntry("", 0, new CatalogCommand.Initialize("other", user, 3)));
    TestCatalog target = new TestCatalog(3, 1);
    long writeId = target.submitCommand(new CatalogCommand.BeginRestore("key", true, 8, 0));
    target.submitCommand(
        new CatalogCommand.StageRestore(
            writeId, 0, CatalogCodec.encodeRecord(CatalogSnapshot.of(backup))));
    target.submitCommand(new CatalogCommand.PublishRestore(writeId, 1, 0));
    assertThat(target.getState().clusterId()).isEqualTo("cluster");
    return target.getState().users().get(user.name());
  }

  private static Projection createIndex(String name) {
    return new Projection.Index(0, name, false, List.of(1), List.of());
  }

  private Commit createCommit(long writeId, int projectionId, long loadNumber) {
    StoredFile manifest = new StoredFile(new FileId(writeId, 0), 100, 0, List.of(1, 2, 3));
    Part part =
        TestCatalog.createPart(
            projectionId, TestCatalog.TODAY, 1, List.of(loadNumber), List.of(manifest));
    return Commit.of(writeId, catalog.getTable().schema(), List.of(), List.of(part));
  }
}
