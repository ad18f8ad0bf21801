package dev.skipline.ingest.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.UniqueFile;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.formats.RowExtent;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Expected failures: each of these reruns of a load at feature level 4 should be refused. See
 * journal/bugs/K8-rerun-doubles-rows.md.
 */
class UnrecognizedRerunTest {
  private static final String FIXED =
      "K8 no longer fails: assert the refusal, and update its row in docs/known-issues.md";
  private static final Map<String, String> DEFAULTS = Map.of("format", "csv", "timezone", "UTC");

  @Test
  void rerunWithoutTwoOptionsIsLoaded() {
    FileDigest rerun = createFile("a.csv", "bytes", DEFAULTS, 9);
    Map<String, String> options = new TreeMap<>(DEFAULTS);
    options.put("timezone", "Asia/Tokyo");
    assertThat(isRecognized(createFile("a.csv", "bytes", options, 0), rerun)).isTrue();

    options.put("date_order", "dmy");
    assertThat(isRecognized(createFile("a.csv", "bytes", options, 0), rerun)).as(FIXED).isFalse();
  }

  @Test
  void renamedFileInAnotherCompressionLevelIsLoaded() {
    FileDigest loaded = createFile("a.csv.gz", "gzip -1", DEFAULTS, 0);
    assertThat(isRecognized(loaded, createFile("b.csv.xz", "xz", DEFAULTS, 0))).isTrue();
    assertThat(isRecognized(loaded, createFile("b.csv.gz", "gzip -9", DEFAULTS, 0)))
        .as(FIXED)
        .isFalse();
  }

  @Test
  void renamedFileThatWasCompressedWithoutSuffixIsLoaded() {
    FileDigest rerun = createFile("b.csv", "bytes", DEFAULTS, 0);
    assertThat(isRecognized(createFile("A.CSV.GZ", "gzip", DEFAULTS, 0), rerun)).isTrue();
    assertThat(isRecognized(createFile("a.dat", "gzip", DEFAULTS, 0), rerun)).as(FIXED).isFalse();
  }

  /** Both brokers have checked the state before the first commit. */
  @Test
  void concurrentLoadsThatShareOneFileBothCommit() {
    TestCatalog catalog = new TestCatalog(3, 3, 4);
    catalog.changeSchema(TestCatalog.createTable("calls"));
    commitFiles(catalog, "first", List.of("0a", "0b"));
    assertThat(catchThrowable(() -> commitFiles(catalog, "equal", List.of("0a", "0b"))))
        .hasMessageContaining("already loaded");
    assertThat(catchThrowable(() -> commitFiles(catalog, "partial", List.of("0b"))))
        .as(FIXED)
        .isNull();
  }

  private static void commitFiles(TestCatalog catalog, String loadId, List<String> fileDigests) {
    String digest = LoadDigests.sumDigests(fileDigests);
    Commit.NewLoad load =
        Commit.NewLoad.of(loadId, digest, 1, List.of(digest), List.of())
            .withDuplicateCheck(new UniqueFile("", digest, List.of(digest)), null, null);
    catalog.submitCommand(
        Commit.of(catalog.beginWrite(), catalog.getTable().schema(), List.of(), List.of())
            .withLoad(load));
  }

  /** {@code loaded} must have the event time 0, and {@code rerun} the default options. */
  private static boolean isRecognized(FileDigest loaded, FileDigest rerun) {
    LoadRecord load =
        FileMatcherTest.createRecord(
            List.of(loaded), LoadOrigin.of(null, 0L, 0L, List.of(loaded.name())));
    TableSchema schema = TestCatalog.createTable("calls").table();
    FileMatcher matcher =
        new FileMatcher(List.of(rerun), List.of(), new OptionVariants(DEFAULTS, ""));
    return !matcher.findMatches(load).isEmpty()
        || catchThrowable(() -> PossibleDuplicates.checkFiles(List.of(rerun), false, load, schema))
            != null;
  }

  private static FileDigest createFile(
      String name, String content, Map<String, String> options, long eventTime) {
    String digest = DigestingStream.hashStrings(List.of(content));
    return new FileDigest(
        name,
        digest,
        false,
        DigestingStream.addInterpretation(digest, new TreeMap<>(options).toString()),
        null,
        Map.of(),
        new RowExtent(1, eventTime, eventTime, 0, 1),
        null);
  }
}
