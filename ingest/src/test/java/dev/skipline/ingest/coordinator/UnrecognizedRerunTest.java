package dev.skipline.ingest.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Timestamps;
import dev.skipline.formats.RowExtent;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Reruns of a load at feature level 4, whose digest matches none of their files. */
class UnrecognizedRerunTest {
  private static final TableSchema SCHEMA = TestCatalog.createTable("calls").table();

  @Test
  void rerunWithAnyOtherOptionsIsRefused() {
    FileDigest loaded = createFile("a.csv", "bytes, Asia/Tokyo, dmy", 1, 0);
    for (int day = -2; day <= 2; day++) {
      assertThat(isRefused(loaded, createFile("a.csv", "bytes", 2, day), SCHEMA)).isTrue();
    }
  }

  @Test
  void rerunInAnotherDateOrderIsRefused() {
    // 1970-01-02 and 1970-02-01.
    FileDigest loaded = createFile("a.csv", "bytes, dmy", 1, 0);
    assertThat(isRefused(loaded, createFile("a.csv", "bytes", 1, 31), SCHEMA)).isTrue();
  }

  @Test
  void renamedFileInAnotherCompressionIsRefused() {
    FileDigest loaded = createFile("a.csv.gz", "gzip -1", 1, 0);
    assertThat(isRefused(loaded, createFile("b.csv.xz", "xz", 1, 0), SCHEMA)).isTrue();
    assertThat(isRefused(loaded, createFile("b.csv.gz", "gzip -9", 1, 0), SCHEMA)).isTrue();
    assertThat(
            isRefused(
                createFile("a.dat", "gzip", 1, 0), createFile("b.csv", "bytes", 1, 0), SCHEMA))
        .isTrue();
  }

  @Test
  void fileOfDistantDaysIsLoadedOnlyIntoATableWithATimeColumn() {
    FileDigest loaded = createFile("a.csv", "first", 1, 0);
    FileDigest later = createFile("a.csv", "second", 1, 3);
    assertThat(isRefused(loaded, later, SCHEMA)).isFalse();
    TableSchema untimed =
        new TableSchema(1, "untimed", 0, SCHEMA.columns(), null, List.of(), List.of(), 0, null);
    assertThat(isRefused(loaded, later, untimed)).isTrue();
  }

  @Test
  void loadWithEntriesOfOnlySomeFilesRefusesOthers() {
    FileDigest file = createFile("a.csv", "bytes", 1, 0);
    LoadedFiles oneEntry = LoadedFiles.of(List.of(file.digest()));
    assertThat(isRefused(List.of("b.csv"), oneEntry, file, SCHEMA)).isFalse();
    assertThat(isRefused(List.of("a.csv", "b.csv"), oneEntry, file, SCHEMA)).isTrue();

    List<FileDigest> files = Collections.nCopies(LoadedFiles.MAX_FILE_COUNT + 1, file);
    LoadedFiles truncated =
        new LoadContent(
                files, LoadedFiles.Coverage.ALL_ROWS, List.of(), false, 0, Map.of(), null, false)
            .createLoadedFiles(LoadRecord.FEATURE_LEVEL);
    assertThat(isRefused(List.of(), truncated, file, SCHEMA)).isTrue();
  }

  /** {@code loaded} must have one row with the event time 0. */
  private static boolean isRefused(FileDigest loaded, FileDigest rerun, TableSchema schema) {
    return isRefused(List.of(loaded.name()), null, rerun, schema);
  }

  private static boolean isRefused(
      List<String> loadedNames, @Nullable LoadedFiles files, FileDigest rerun, TableSchema schema) {
    LoadRecord load =
        FileMatcherTest.createRecord(List.of(), LoadOrigin.of(null, 0L, 0L, loadedNames), files);
    return catchThrowable(() -> PossibleDuplicates.checkFiles(List.of(rerun), false, load, schema))
        instanceof SqlException;
  }

  private static FileDigest createFile(String name, String content, int rowCount, int day) {
    String digest = DigestingStream.hashStrings(List.of(content));
    long time = day * Timestamps.MICROS_PER_DAY;
    return new FileDigest(
        name,
        digest,
        false,
        digest,
        null,
        Map.of(),
        new RowExtent(rowCount, time, time, day, rowCount),
        null,
        null,
        null,
        List.of());
  }
}
