package dev.skipline.ingest.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Compaction skips exactly the parts whose merge would fail the commit of an expiry. */
class RetentionPendingPartsTest {
  private static final int INDEX_ID = Projection.BASE_ID + 1;
  private static final Column DAY = new Column(1, "day", DataType.DATE);

  private final int today = (int) LocalDate.now(ZoneOffset.UTC).toEpochDay();
  private final Part keptDay = createPart(1, Projection.BASE_ID, today, today, 1L);
  private final Part expiredDay = createPart(2, Projection.BASE_ID, today - 99, today - 99, 1L);
  private final Part dividedStrays = createPart(3, Projection.BASE_ID, Part.STRAY_DAY, 0, 1L);
  private final Part keptStrays = createPart(4, Projection.BASE_ID, Part.STRAY_DAY, today, 2L);
  private final Part replacedIndex = createPart(5, INDEX_ID, Part.STRAY_DAY, today, 1L, 3L);
  private final Part keptIndex = createPart(6, INDEX_ID, Part.STRAY_DAY, today, 2L);
  private final List<Part> parts =
      List.of(keptDay, expiredDay, dividedStrays, keptStrays, replacedIndex, keptIndex);

  @Test
  void selectsExpiredDaysAndTheStrayPartsOfDividedLoads() {
    assertThat(parts)
        .filteredOn(Retention.selectPendingParts(createTable(30), _ -> true))
        .containsExactly(expiredDay, dividedStrays, replacedIndex);
  }

  @Test
  void selectsNoPartIfNoExpiryCanCommit() {
    assertThat(parts).noneMatch(Retention.selectPendingParts(createTable(0), _ -> true));
    assertThat(parts).noneMatch(Retention.selectPendingParts(createTable(30), _ -> false));
  }

  @Test
  void selectsNoPartIfRetentionPrecedesEveryDate() {
    for (int retentionDays : List.of(5_000_000, 1_900_000_000, Integer.MAX_VALUE)) {
      assertThat(parts)
          .noneMatch(Retention.selectPendingParts(createTable(retentionDays), _ -> true));
    }
  }

  private Table createTable(int retentionDays) {
    return new Table(
        new TableSchema(1, "calls", 1, List.of(DAY), DAY.id(), List.of(), List.of(), retentionDays),
        Map.of(
            Projection.BASE_ID,
            PartSet.EMPTY.replaceParts(
                List.of(), List.of(keptDay, expiredDay, dividedStrays, keptStrays))));
  }

  private static Part createPart(
      int writeId, int projectionId, int day, long time, Long... loadNumbers) {
    StoredFile file = new StoredFile(new FileId(writeId, 0), 1, 0, List.of(1));
    return new Part(projectionId, day, time, time, 1, 1, List.of(loadNumbers), file, List.of(file));
  }
}
