package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeletionEditorTest {
  private final TestCatalog catalog = new TestCatalog(4, 1);

  @BeforeEach
  void loadPart() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    long writeId = catalog.beginWrite();
    List<StoredFile> files =
        IntStream.range(0, 4).mapToObj(index -> createFile(writeId, index)).toList();
    Part part =
        TestCatalog.createPart(Projection.BASE_ID, TestCatalog.TODAY, 10, List.of(writeId), files);
    catalog.submitCommand(
        Commit.of(writeId, catalog.getTable().schema(), List.of(), List.of(part))
            .withLoad("load", "digest"));
  }

  @Test
  void sharesTheSegmentListWithItsRepairedReplicas() {
    Part part = getPart();
    Commit commit = prepareDeletion(UnaryOperator.identity());
    var change =
        new ReplicaChange(
            commit.tableId(),
            PartReference.of(part),
            part.segments().getFirst().id(),
            List.of(1, 2, 3),
            List.of(2, 3, 4));
    catalog.submitCommand(
        new CatalogCommand.ChangeReplicas(catalog.getState().position(), List.of(change)));
    List<StoredFile> repaired = getPart().segments();

    catalog.submitCommand(commit);

    assertThat(getPart().getDeletedRowCount()).isOne();
    assertThat(getPart().segments()).isSameAs(repaired);
    assertThat(repaired.getFirst().replicas()).containsExactly(2, 3, 4);
  }

  @Test
  void rejectsAPartWithOtherSegments() {
    Commit commit =
        prepareDeletion(
            part -> part.withFiles(part.segments().reversed(), UnaryOperator.identity()));
    assertThatThrownBy(() -> catalog.submitCommand(commit)).hasMessageContaining("other segments");
  }

  @Test
  void tombstonesOnlyTheSupersededVector() {
    catalog.submitCommand(prepareDeletion(UnaryOperator.identity()));
    FileId vectorId = getPart().getId();
    catalog.submitCommand(prepareDeletion(UnaryOperator.identity()));

    byte[] snapshot = CatalogCodec.encodeRecord(CatalogSnapshot.of(catalog.getState()));
    NodeFiles files =
        CatalogCodec.decodeRecord(CatalogSnapshot.class, snapshot).toState().getNodeFiles(1);
    assertThat(files).isEqualTo(catalog.getState().getNodeFiles(1));
    assertThat(files.collectTombstonedFiles()).containsExactly(vectorId);
  }

  /** Hides one row of the table's part, and adds the result as {@code change} gives it. */
  private Commit prepareDeletion(UnaryOperator<Part> change) {
    Part part = getPart();
    long writeId = catalog.beginWrite();
    Part masked = change.apply(part.hideRows(createFile(writeId, 0), 1));
    return Commit.of(writeId, catalog.getTable().schema(), List.of(part), List.of(masked))
        .withDeletion(new Commit.Deletion(Map.of(part.loadNumbers().getFirst(), 1L), false))
        .withRowRevisions(catalog.getState());
  }

  private Part getPart() {
    return catalog
        .getTable()
        .getParts(Projection.BASE_ID)
        .getDayParts(TestCatalog.TODAY)
        .getFirst();
  }

  private static StoredFile createFile(long writeId, int index) {
    return new StoredFile(new FileId(writeId, index), 100, 0, List.of(1, 2, 3));
  }
}
