package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StagedCommitTest {
  private static final int DAY_COUNT = 20_000;
  private static final int FILES_PER_DAY = 16;

  private final TestCatalog catalog = new TestCatalog(3, 1);
  private long writeId;
  private Commit commit;
  private List<CatalogCommand> commands;

  @BeforeEach
  void splitLargeCommit() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    writeId = catalog.beginWrite();
    List<Part> parts = IntStream.range(0, DAY_COUNT).mapToObj(this::createPart).toList();
    commit =
        Commit.of(writeId, catalog.getTable().schema(), List.of(), parts)
            .withLoad("days", "digest");
    commands = CommitSplitter.splitCommit(commit);
  }

  @Test
  void piecesFitAnEntryAndOnlyTheLastChangesTheTable() {
    assertThat(encodeEntry(commit)).hasSizeGreaterThan(8 << 20);
    for (CatalogCommand command : commands) {
      assertThat(countRows()).isZero();
      byte[] entry = encodeEntry(command);
      assertThat(entry).hasSizeLessThan(2 << 20);
      catalog.submitCommand(CatalogCodec.decodeRecord(CatalogEntry.class, entry).command());
    }
    assertThat(catalog.getTable().getParts(Projection.BASE_ID).streamParts().toList())
        .isEqualTo(commit.addedParts());
    assertThat(catalog.getState().pendingWrites()).isEmpty();
    assertThat(catalog.submitCommand(commands.getLast()))
        .isEqualTo(catalog.getState().loadVersion());
    assertThat(countRows()).isEqualTo(DAY_COUNT);
  }

  @Test
  void piecesSurviveASnapshot() {
    commands.subList(0, commands.size() - 1).forEach(catalog::submitCommand);
    byte[] snapshot = CatalogCodec.encodeRecord(CatalogSnapshot.of(catalog.getState()));
    CatalogState state =
        CatalogCodec.decodeRecord(CatalogSnapshot.class, snapshot)
            .toState()
            .applyEntry(new CatalogEntry("publish", 0, commands.getLast()));
    assertThat(state.tables().get("calls").getParts(Projection.BASE_ID).getRowCount())
        .isEqualTo(DAY_COUNT);
  }

  @Test
  void missingPieceFailsTheCommitAndARetryStartsOver() {
    catalog.submitCommand(commands.getFirst());
    assertThatThrownBy(() -> catalog.submitCommand(commands.get(2)))
        .hasMessageContaining("staged 1 pieces");
    assertThatThrownBy(() -> catalog.submitCommand(commands.getLast()))
        .hasMessageContaining("staged 1 pieces");
    assertThat(countRows()).isZero();
    commands.forEach(catalog::submitCommand);
    assertThat(countRows()).isEqualTo(DAY_COUNT);
  }

  @Test
  void abortDropsPiecesAndReservations() {
    catalog.submitCommand(new CatalogCommand.ReserveLoads(writeId, List.of(7L), false));
    commands.subList(0, commands.size() - 1).forEach(catalog::submitCommand);
    assertThat(
            catalog.getState().collectReservedLoads(catalog.getState().openWrites().get(writeId)))
        .containsExactly(7L);
    catalog.submitCommand(new CatalogCommand.AbortWrite(writeId));
    assertThat(catalog.getState().pendingWrites()).isEmpty();
    assertThatThrownBy(() -> catalog.submitCommand(commands.getLast()))
        .hasMessageContaining("expired, aborted or already committed");
  }

  private long countRows() {
    return catalog.getTable().getParts(Projection.BASE_ID).getRowCount();
  }

  private static byte[] encodeEntry(CatalogCommand command) {
    return CatalogCodec.encodeRecord(new CatalogEntry("request", 0, command));
  }

  private Part createPart(int day) {
    List<StoredFile> files =
        IntStream.range(day * FILES_PER_DAY, (day + 1) * FILES_PER_DAY)
            .mapToObj(index ->
                new StoredFile(
                    new FileId(writeId, index),
                    100_000_000,
                    Integer.MIN_VALUE + index,
                    List.of(1, 2, 3)))
            .toList();
    return TestCatalog.createPart(Projection.BASE_ID, day, 1, List.of(writeId), files);
  }
}
