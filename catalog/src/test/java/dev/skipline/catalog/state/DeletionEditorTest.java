package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearnedProjection.Mode;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The table has two loads on one day, and each DELETE hides one row of the first. */
class DeletionEditorTest {
  private static final int BASE = Projection.BASE_ID;

  /** What happens to the learned projections between a DELETE's read and its commit. */
  enum ConcurrentChange {
    DROP,
    BAN,
    MERGE,
    DIVIDE
  }

  private final Set<FileId> committedFileIds = new HashSet<>();
  private TestCatalog catalog = new TestCatalog(4, 1);
  private int nextFileIndex;
  private long firstLoad;
  private long secondLoad;
  private int indexId;
  private int rollupId;

  /** Each committed file is either live or has a tombstone. */
  @AfterEach
  void checkFileAccounting() {
    List<FileId> liveIds =
        PartSets.listParts(catalog.getTable().partsByProjection()).stream()
            .flatMap(part -> CatalogState.listFiles(part).stream())
            .filter(file -> file.replicas().contains(2))
            .map(StoredFile::id)
            .toList();
    NodeFiles files = catalog.getState().getNodeFiles(2);
    assertThat(Iterables.concat(liveIds, files.collectTombstonedFiles()))
        .containsExactlyInAnyOrderElementsOf(committedFileIds);
    assertThat(files.storedBytes()).isEqualTo(100L * liveIds.size());
  }

  @Test
  void replacesOnlyTheLearnedPartsOfTheChangedLoads() {
    createTable();
    buildPart(indexId, List.of(), firstLoad, secondLoad);
    buildPart(rollupId, List.of(), firstLoad);
    Part untouched = buildPart(rollupId, List.of(), secondLoad);
    List<StoredFile> indexSegments = listParts(indexId).getFirst().segments();
    for (int deletedRowCount = 1; deletedRowCount <= 2; deletedRowCount++) {
      long writeId = catalog.beginWrite();
      Part derived = createPart(writeId, rollupId, firstLoad);
      submitCommit(prepareDeletion(writeId, hideRow(writeId, indexId), derived));

      assertThat(listParts(rollupId)).containsExactlyInAnyOrder(untouched, derived);
      Part index = Iterables.getOnlyElement(listParts(indexId));
      assertThat(index.getDeletedRowCount()).isEqualTo(deletedRowCount);
      assertThat(index.segments()).isSameAs(indexSegments);
    }

    submitCommit(prepareDeletion(catalog.beginWrite()));
    assertThat(listParts(indexId)).isEmpty();
    assertThat(listParts(rollupId)).containsExactly(untouched);
  }

  @ParameterizedTest
  @EnumSource
  void commitsDespiteAConcurrentChangeOfLearnedParts(ConcurrentChange change) {
    createTable();
    buildPart(indexId, List.of(), firstLoad, secondLoad);
    buildPart(rollupId, List.of(), firstLoad, secondLoad);
    long writeId = catalog.beginWrite();
    Part derived = createPart(writeId, rollupId, firstLoad, secondLoad);
    Commit deletion = prepareDeletion(writeId, hideRow(writeId, indexId), derived);
    List<Part> untouchedParts = new ArrayList<>();
    for (int id : List.of(indexId, rollupId)) {
      switch (change) {
        case DROP ->
            catalog.changeSchema(
                new SchemaChange.DropLearnedProjection(deletion.tableId(), id, Mode.AUTOMATIC));
        case BAN ->
            catalog.changeSchema(
                new SchemaChange.AlterLearnedProjection(deletion.tableId(), id, Mode.BANNED, null));
        case MERGE -> buildPart(id, listParts(id), firstLoad, secondLoad);
        case DIVIDE -> {
          buildPart(id, listParts(id), firstLoad);
          untouchedParts.add(buildPart(id, List.of(), secondLoad));
        }
      }
    }

    submitCommit(deletion);

    assertThat(Iterables.concat(listParts(indexId), listParts(rollupId)))
        .containsExactlyElementsOf(
            change == ConcurrentChange.MERGE ? List.of(derived) : untouchedParts);
  }

  @Test
  void discardsAllLearnedPartsOfTheDayUntilTheUpgradeIsFinalized() {
    catalog = new TestCatalog(4, 1, 5);
    createTable();
    buildPart(rollupId, List.of(), secondLoad);
    Commit deletion = prepareDeletion(catalog.beginWrite());
    assertThat(deletion.addedParts().getFirst().segments()).isNotEmpty();

    submitCommit(deletion);

    assertThat(listParts(rollupId)).isEmpty();
  }

  @Test
  void takesTheRepairedSegmentsThatTheCommitOmits() {
    createTable();
    Part part = listParts(BASE).getFirst();
    Commit deletion = prepareDeletion(catalog.beginWrite());
    assertThat(deletion.addedParts().getFirst().segments()).isEmpty();
    var change =
        new ReplicaChange(
            deletion.tableId(),
            PartReference.of(part),
            part.segments().getFirst().id(),
            List.of(1, 2, 3),
            List.of(2, 3, 4));
    catalog.submitCommand(
        new CatalogCommand.ChangeReplicas(catalog.getState().position(), List.of(change)));

    submitCommit(deletion);

    assertThat(findPart(BASE).segments())
        .extracting(StoredFile::replicas)
        .containsExactly(List.of(2, 3, 4), List.of(1, 2, 3));
  }

  @Test
  void rejectsAPartWithOtherSegmentsThanItsManifest() {
    createTable();
    Commit deletion = prepareDeletion(catalog.beginWrite());
    Part reordered =
        deletion.addedParts().getFirst().withLayout(findPart(BASE).segments().reversed(), null);
    assertThatThrownBy(() ->
            submitCommit(
                deletion.withParts(deletion.removedParts(), List.of(reordered), List.of())))
        .hasMessageContaining("other segments");
  }

  private void createTable() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    firstLoad = commitLoad("first");
    secondLoad = commitLoad("second");
    indexId = createLearnedProjection(new Projection.Index(0, "", true, List.of(1), List.of()));
    rollupId =
        createLearnedProjection(
            Projection.Rollup.create("", List.of(), List.of(AggregateCall.COUNT_ROWS), "", null));
  }

  private long commitLoad(String loadId) {
    long writeId = catalog.beginWrite();
    List<Part> parts = List.of(createPart(writeId, BASE, writeId));
    submitCommit(
        Commit.of(writeId, catalog.getTable().schema(), List.of(), parts).withLoad(loadId, loadId));
    return writeId;
  }

  private int createLearnedProjection(Projection projection) {
    catalog.changeSchema(
        new SchemaChange.CreateLearnedProjection(
            catalog.getTable().schema().id(),
            new LearnedProjection(
                projection, LearnedProjection.ALL_DAYS, 1, Mode.AUTOMATIC, null)));
    return catalog.getTable().learnedProjections().getLast().id();
  }

  private Part buildPart(int projectionId, List<Part> removedParts, Long... loadNumbers) {
    long writeId = catalog.beginWrite();
    Part part = createPart(writeId, projectionId, loadNumbers);
    submitCommit(
        Commit.of(writeId, catalog.getTable().schema(), removedParts, List.of(part))
            .withRowRevisions(catalog.getState()));
    return part;
  }

  private Commit prepareDeletion(long writeId, Part... learnedParts) {
    List<Part> addedParts =
        Stream.concat(Stream.of(hideRow(writeId, BASE)), Stream.of(learnedParts)).toList();
    return Commit.of(writeId, catalog.getTable().schema(), List.of(findPart(BASE)), addedParts)
        .withDeletion(new Commit.Deletion(Map.of(firstLoad, 1L), false))
        .omitKeptSegments(catalog.getState())
        .withRowRevisions(catalog.getState());
  }

  private void submitCommit(Commit commit) {
    catalog.submitCommand(commit);
    commit.listNewFiles().forEach(file -> committedFileIds.add(file.id()));
  }

  private Part hideRow(long writeId, int projectionId) {
    return findPart(projectionId).hideRows(createFile(writeId), 1);
  }

  /** Returns the part that has the first load. */
  private Part findPart(int projectionId) {
    return Iterables.find(listParts(projectionId), part -> part.loadNumbers().contains(firstLoad));
  }

  private List<Part> listParts(int projectionId) {
    return catalog.getTable().getParts(projectionId).getDayParts(TestCatalog.TODAY);
  }

  private Part createPart(long writeId, int projectionId, Long... loadNumbers) {
    List<StoredFile> files = Stream.generate(() -> createFile(writeId)).limit(3).toList();
    return TestCatalog.createPart(projectionId, TestCatalog.TODAY, 10, List.of(loadNumbers), files);
  }

  private StoredFile createFile(long writeId) {
    return new StoredFile(new FileId(writeId, nextFileIndex++), 100, 0, List.of(1, 2, 3));
  }
}
