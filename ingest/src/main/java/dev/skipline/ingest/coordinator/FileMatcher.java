package dev.skipline.ingest.coordinator;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the files of a new load in the records of committed loads. */
final class FileMatcher {
  /** The sums of all subsets of up to this many files are compared with stored digests. */
  private static final int MAX_SUBSET_SEARCH_FILE_COUNT = 12;

  /**
   * Says that {@code load} was read from {@code file}.
   *
   * @param isSuperseded whether that was an earlier load with the ID of {@code load}
   * @param dependsOnColumns whether the path of {@code file}, or its inserted values, may fill
   *     other columns than they did for {@code load}
   */
  record Match(
      FileDigest file,
      LoadRecord load,
      boolean hasSameOptions,
      boolean isSuperseded,
      boolean dependsOnColumns) {
    Match(FileDigest file, LoadRecord load, boolean hasSameOptions, boolean isSuperseded) {
      this(file, load, hasSameOptions, isSuperseded, false);
    }

    /** Returns whether a DELETE or an erasure may have covered rows of the file. */
    boolean mayHaveDeletedRows() {
      return isSuperseded ? load.supersedesDeletedRows() : load.hasDeletedRows();
    }
  }

  private final List<FileDigest> files;
  private final Multimap<String, FileDigest> filesByKey = ArrayListMultimap.create();
  private final Multimap<String, FileDigest> filesByEarlierKey = ArrayListMultimap.create();

  private final Multimap<String, FileDigest> filesByPathKey = ArrayListMultimap.create();
  private final Map<String, FileDigest> filesByName = new HashMap<>();

  /** The files whose digest with options is known. */
  private final Set<FileDigest> summableFiles;

  /** By its content digest, the files that a load with the same options would have had. */
  private final Map<String, List<FileDigest>> filesByLoadDigest = new HashMap<>();

  /**
   * @param files the distinct files that have rows
   * @param contentDigests the digests that a load of all inputs may have
   */
  FileMatcher(List<FileDigest> files, List<String> contentDigests) {
    this.files = files;

    for (FileDigest file : files) {
      file.listKeys().forEach(key -> filesByKey.put(key, file));
      file.columnIdsByEarlierKey().keySet().forEach(key -> filesByEarlierKey.put(key, file));
      if (file.pathEntry() != null) {
        filesByPathKey.put(LoadedFiles.getKey(file.pathEntry()), file);
      }
      filesByName.put(file.name(), file);
    }
    summableFiles =
        files.stream().filter(file -> file.interpretedDigest() != null).collect(Collectors.toSet());
    Iterable<Set<FileDigest>> subsets =
        summableFiles.size() <= MAX_SUBSET_SEARCH_FILE_COUNT
            ? Sets.powerSet(summableFiles)
            : summableFiles.stream().map(Set::of).toList();
    for (Set<FileDigest> subset : subsets) {
      filesByLoadDigest.put(sumDigests(List.copyOf(subset)), List.copyOf(subset));
    }
    contentDigests.forEach(digest -> filesByLoadDigest.put(digest, files));
  }

  /** Returns the matches of {@code load}. A file can have several. */
  List<Match> findMatches(LoadRecord load) {
    List<Match> matches = new ArrayList<>();
    addDigestMatches(matches, load, load.digest(), false);
    load.supersededDigests().forEach(digest -> addDigestMatches(matches, load, digest, true));
    LoadedFiles loadedFiles = load.files();
    if (loadedFiles != null) {
      addEntryMatches(matches, load, loadedFiles.listEntries(), false);
      addEntryMatches(matches, load, loadedFiles.listSupersededEntries(), true);
    }
    String fileDigest = load.fileDigest();
    if (fileDigest != null) {
      filesByKey
          .get(LoadedFiles.getKey(fileDigest))
          .forEach(file -> matches.add(new Match(file, load, false, false)));
    }
    findFilesByName(load).forEach(named -> matches.add(new Match(named, load, true, false)));
    return matches;
  }

  /** Returns the matches of the concatenated {@code entries}, which {@code load} stores. */
  List<Match> findEntryMatches(LoadRecord load, String entries) {
    List<Match> matches = new ArrayList<>();
    addEntryMatches(matches, load, LoadedFiles.splitEntries(entries), false);
    return matches;
  }

  private void addDigestMatches(
      List<Match> matches, LoadRecord load, String digest, boolean isSuperseded) {
    filesByLoadDigest
        .getOrDefault(LoadDigests.computeContentDigest(digest), List.of())
        .forEach(file -> matches.add(new Match(file, load, true, isSuperseded)));
  }

  private void addEntryMatches(
      List<Match> matches, LoadRecord load, List<String> entries, boolean isSuperseded) {
    for (String entry : entries) {
      String key = LoadedFiles.getKey(entry);
      for (FileDigest file : filesByKey.get(key)) {
        matches.add(new Match(file, load, file.hasEntry(entry), isSuperseded));
      }
      // If the columns are unchanged, the file has a closer match too.
      filesByPathKey
          .get(key)
          .forEach(samePath -> matches.add(new Match(samePath, load, false, isSuperseded, true)));
      for (FileDigest widened : filesByEarlierKey.get(key)) {
        if (widened.columnIdsByEarlierKey().getOrDefault(key, 0) > load.lastColumnId()) {
          matches.add(new Match(widened, load, false, isSuperseded, true));
        }
      }
    }
  }

  /** Returns the files with the names that {@code load} had, if they add up to its digest. */
  private List<FileDigest> findFilesByName(LoadRecord load) {
    Set<String> names = files.size() > 2 ? Set.copyOf(listSummedFileNames(load)) : Set.of();
    if (names.isEmpty()) {
      return List.of();
    }
    List<FileDigest> named =
        names.stream()
            .map(filesByName::get)
            .filter(file -> file != null && summableFiles.contains(file))
            .toList();
    return sumDigests(named).equals(LoadDigests.computeContentDigest(load.digest()))
        ? named
        : List.of();
  }

  /** Returns the names of the files of {@code load} if it has one digest for several, or none. */
  static List<String> listSummedFileNames(LoadRecord load) {
    LoadOrigin origin = load.origin();
    return origin != null && origin.fileCount() > 1 && lacksEntries(load)
        ? origin.listFileNames()
        : List.of();
  }

  private static boolean lacksEntries(LoadRecord load) {
    LoadedFiles loadedFiles = load.files();
    return loadedFiles == null || loadedFiles.entries().isEmpty();
  }

  private static String sumDigests(List<FileDigest> files) {
    return LoadDigests.sumDigests(files.stream().map(FileDigest::interpretedDigest).toList());
  }
}
