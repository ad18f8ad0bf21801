package dev.skipline.ingest.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Recognizes the files of loads that have only one digest for all of them. */
class FileMatcherTest {
  @Test
  void findsRenamedFilesAmongFew() {
    assertThat(findNames(createFiles("new", 0, 5), createFiles("old", 1, 3)))
        .containsExactlyInAnyOrder("new1", "new2");
  }

  @Test
  void findsFilesByNameAmongMany() {
    assertThat(findNames(createFiles("f", 0, 100), createFiles("f", 1, 3)))
        .containsExactlyInAnyOrder("f1", "f2");
  }

  @Test
  void findsLoadOfOneRenamedFileAmongMany() {
    assertThat(findNames(createFiles("new", 0, 100), createFiles("old", 7, 8)))
        .containsExactly("new7");
  }

  @Test
  void equalNamesWithOtherContentDoNotMatch() {
    assertThat(
            findNames(
                createFiles("f", 0, 100), List.of(createFile("f1", 1), createFile("f2", 200))))
        .isEmpty();
  }

  @Test
  void listsNamesOnlyIfTheDigestCoversSeveralFiles() {
    assertThat(FileMatcher.listSummedFileNames(createRecord(createFiles("f", 0, 1)))).isEmpty();
    assertThat(FileMatcher.listSummedFileNames(createRecord(createFiles("f", 0, 2))))
        .containsExactly("f0", "f1");
  }

  private static LoadRecord createRecord(List<FileDigest> loadedFiles) {
    return createRecord(
        loadedFiles,
        LoadOrigin.of(null, null, null, Lists.transform(loadedFiles, FileDigest::name)),
        null);
  }

  /** Returns a load of one row on day 0. */
  static LoadRecord createRecord(
      List<FileDigest> loadedFiles, LoadOrigin origin, @Nullable LoadedFiles files) {
    String digest = sumDigests(loadedFiles);
    return new LoadRecord(
        "x",
        1,
        digest,
        1,
        1,
        1,
        0,
        List.of(0),
        false,
        1,
        List.of(),
        false,
        null,
        origin,
        0,
        null,
        List.of(),
        Map.of(),
        files,
        null);
  }

  private static List<String> findNames(List<FileDigest> newFiles, List<FileDigest> loadedFiles) {
    return new FileMatcher(newFiles, List.of(sumDigests(newFiles)))
        .findMatches(createRecord(loadedFiles)).stream()
            .map(match -> match.file().name())
            .distinct()
            .toList();
  }

  private static String sumDigests(List<FileDigest> files) {
    return LoadDigests.sumDigests(Lists.transform(files, FileDigest::interpretedDigest));
  }

  private static List<FileDigest> createFiles(String namePrefix, int start, int end) {
    return IntStream.range(start, end).mapToObj(id -> createFile(namePrefix + id, id)).toList();
  }

  private static FileDigest createFile(String name, int contentId) {
    String digest = DigestingStream.hashStrings(List.of("content " + contentId));
    return new FileDigest(
        name,
        digest,
        false,
        DigestingStream.hashStrings(List.of(digest)),
        null,
        Map.of(),
        null,
        null,
        null,
        null,
        List.of());
  }
}
