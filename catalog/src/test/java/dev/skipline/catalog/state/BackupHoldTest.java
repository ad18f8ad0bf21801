package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupHoldTest {
  private final TestCatalog catalog = new TestCatalog(4, 1);
  private final Set<FileId> writtenFiles = new HashSet<>();

  @BeforeEach
  void createTable() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    catalog.changeSchema(new SchemaChange.SetGracePeriod(0));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void filesOutliveEveryBackupThatNamesThemAndNoOther(long seed) {
    Random random = new Random(seed);
    Map<Long, Set<FileId>> filesByBackup = new TreeMap<>();
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(6)) {
        case 0, 1 -> loadPart(random.nextInt(300));
        case 2 -> compactParts();
        case 3 ->
            catalog.changeSchema(new SchemaChange.TruncateTable(catalog.getTable().schema().id()));
        case 4 -> filesByBackup.put(beginBackup(), collectFileIds(listLiveParts()));
        default -> {
          for (long backupId : List.copyOf(filesByBackup.keySet())) {
            if (random.nextBoolean()) {
              catalog.submitCommand(new CatalogCommand.AbortWrite(backupId));
              filesByBackup.remove(backupId);
            }
          }
        }
      }
      Set<FileId> keptFiles = new HashSet<>(writtenFiles);
      keptFiles.removeAll(catalog.getState().getNodeFiles(1).collectTombstonedFiles());
      filesByBackup.values().forEach(files -> assertThat(keptFiles.containsAll(files)).isTrue());
      List<Part> parts = new ArrayList<>(listLiveParts());
      parts.addAll(listHeldParts(catalog.getState()));
      assertThat(keptFiles.equals(collectFileIds(parts))).isTrue();
      assertThat(catalog.getState().getNodeFiles(1).storedBytes()).isEqualTo(keptFiles.size());
      if (filesByBackup.isEmpty()) {
        assertThat(listHeldParts(catalog.getState())).isEmpty();
      }
    }
  }

  @Test
  void overlappingBackupsDoNotKeepAFileForEver() {
    loadPart(1);
    long firstId = beginBackup();
    compactParts();
    beginBackup();
    assertThat(listHeldParts(catalog.getState())).hasSize(1);
    catalog.submitCommand(new CatalogCommand.AbortWrite(firstId));
    assertThat(listHeldParts(catalog.getState())).isEmpty();
  }

  @Test
  void heldFileIsRepairedSurvivesASnapshotAndIsReleasedAfterARecovery() {
    loadPart(1);
    beginBackup();
    compactParts();
    Part held = listHeldParts(catalog.getState()).getFirst();
    catalog.submitCommand(
        new CatalogCommand.ChangeReplicas(
            catalog.getState().position(),
            List.of(
                new ReplicaChange(
                    BackupHold.TABLE_ID,
                    PartReference.of(held),
                    held.getId(),
                    List.of(1, 2, 3),
                    List.of(2, 3, 4)))));
    assertThat(catalog.getState().getNodeFiles(1).collectTombstonedFiles())
        .containsExactly(held.getId());

    byte[] snapshot = CatalogCodec.encodeRecord(CatalogSnapshot.of(catalog.getState()));
    CatalogState state = CatalogCodec.decodeRecord(CatalogSnapshot.class, snapshot).toState();
    assertThat(listHeldParts(state).getFirst().manifest().replicas()).containsExactly(2, 3, 4);
    state =
        state
            .beginNewGeneration(0)
            .applyEntry(new CatalogEntry("next", 0, new CatalogCommand.ReserveId(false)));
    assertThat(listHeldParts(state)).isEmpty();
    assertThat(state.getNodeFiles(4).collectTombstonedFiles()).containsExactly(held.getId());
  }

  private long beginBackup() {
    return catalog.submitCommand(new CatalogCommand.BeginStagedWrite(BackupHold.TABLE_ID));
  }

  private void loadPart(int segmentCount) {
    long writeId = catalog.beginWrite();
    Part part = createPart(writeId, segmentCount, 1, List.of(writeId));
    catalog.submitCommand(
        Commit.of(writeId, catalog.getTable().schema(), List.of(), List.of(part))
            .withLoad("load-" + writeId, "digest"));
  }

  private void compactParts() {
    List<Part> parts = listLiveParts();
    if (!parts.isEmpty()) {
      long writeId = catalog.beginWrite();
      List<Long> loadNumbers = Part.collectLoadNumbers(parts).stream().sorted().toList();
      Part merged = createPart(writeId, 1, PartSets.countBaseRows(parts), loadNumbers);
      catalog.submitCommand(
          Commit.of(writeId, catalog.getTable().schema(), parts, List.of(merged))
              .withRowRevisions(catalog.getState()));
    }
  }

  private Part createPart(long writeId, int segmentCount, long rowCount, List<Long> loadNumbers) {
    List<StoredFile> files =
        IntStream.rangeClosed(0, segmentCount)
            .mapToObj(index -> new StoredFile(new FileId(writeId, index), 1, 0, List.of(1, 2, 3)))
            .toList();
    files.forEach(file -> writtenFiles.add(file.id()));
    return TestCatalog.createPart(
        Projection.BASE_ID, TestCatalog.TODAY, rowCount, loadNumbers, files);
  }

  private List<Part> listLiveParts() {
    return PartSets.listParts(catalog.getTable().partsByProjection());
  }

  private static List<Part> listHeldParts(CatalogState state) {
    return state.retained().listParts(BackupHold.TABLE_ID);
  }

  private static Set<FileId> collectFileIds(List<Part> parts) {
    return parts.stream()
        .flatMap(part -> CatalogState.listFiles(part).stream())
        .map(StoredFile::id)
        .collect(Collectors.toSet());
  }
}
