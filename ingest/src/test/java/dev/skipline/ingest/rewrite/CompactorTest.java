package dev.skipline.ingest.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.TransactionRules;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.ingest.BackgroundSteps;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A failure on one table leaves the compaction of the others running. */
class CompactorTest {
  @Test
  @SuppressWarnings("NullAway")
  void plansMergesOfOtherTablesAfterFailure() {
    // A retention without a time column fails the planning.
    CatalogState state =
        TransactionRules.addTables(
            CatalogState.EMPTY,
            List.of(createTable(1, "failing", 30), createTable(2, "healthy", 0)),
            Map.of());
    assertThat(new Compactor(null, null, null).findMerges(state).keySet())
        .containsExactly(new Compactor.DayKey(2, Projection.BASE_ID, Part.NO_DAY));
  }

  @Test
  void stackOverflowFailsOnlyItsStep() {
    assertThat(
            BackgroundSteps.tryAction(
                "A step",
                () -> {
                  throw new StackOverflowError();
                }))
        .isFalse();
  }

  private static Table createTable(long tableId, String name, int retentionDays) {
    List<Column> columns = List.of(new Column(1, "id", DataType.BIGINT));
    List<Part> parts =
        LongStream.rangeClosed(1, 8)
            .mapToObj(load -> {
              StoredFile file = new StoredFile(new FileId(load, 0), 1, 0, List.of(1));
              return new Part(
                  Projection.BASE_ID, Part.NO_DAY, 0, 0, 1, 1, List.of(load), file, List.of());
            })
            .toList();
    return new Table(
        new TableSchema(tableId, name, 1, columns, null, List.of(), List.of(), retentionDays),
        Map.of(Projection.BASE_ID, PartSet.EMPTY.replaceParts(List.of(), parts)));
  }
}
