package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.LoadedFiles.Coverage;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.formats.FieldLayout;
import dev.skipline.formats.RowExtent;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What identifies the content of a new load, on every route.
 *
 * @param files the inputs that have rows, including the {@link InsertedRows}
 * @param coverage which rows are from {@code files}
 * @param digests the content digests that a load of the same rows may have
 * @param hasInsertedRows whether one of {@code files} stands for the rows of INSERT statements
 * @param lastListedColumnId the greatest ID in the column list of a COPY; 0 if none has one
 * @param sourceLoadNumbers by the ID of each table that its queries have read, the loads with rows
 * @param queryDigest covers the text and parameters of those queries; null if there is none
 * @param changesTimes whether one of them has computed the event times instead of copying them
 */
record LoadContent(
    List<FileDigest> files,
    Coverage coverage,
    List<String> digests,
    boolean hasInsertedRows,
    int lastListedColumnId,
    Map<Long, Set<Long>> sourceLoadNumbers,
    @Nullable String queryDigest,
    boolean changesTimes) {

  /**
   * Returns {@code digests}, and the content digest of {@code load} if it has exactly {@code files}
   * with their options. A digest covers more than the entries do: the compression, the spelling of
   * partition values, and the columns that an INSERT omits.
   *
   * @param files null unless all rows of the new load are from them
   */
  static List<String> addEquivalentDigest(
      List<String> digests, @Nullable List<FileDigest> files, @Nullable LoadRecord load) {
    if (files == null || files.isEmpty() || load == null || !hasExactlyFiles(load, files)) {
      return digests;
    }
    List<String> allDigests = new ArrayList<>(digests);
    allDigests.add(LoadDigests.computeContentDigest(load.digest()));
    return allDigests;
  }

  /** Distinct files of a load that add up to its row count are all of its files. */
  private static boolean hasExactlyFiles(LoadRecord load, List<FileDigest> files) {
    LoadedFiles loadedFiles = load.files();
    // The row count of a resent load lacks the ranges that had been overwritten.
    if (loadedFiles == null
        || load.getOverwrites().removedBy().stream()
            .anyMatch(overwrite -> overwrite.firstVersion() < load.loadVersion())) {
      return false;
    }
    Set<String> entries = new HashSet<>(loadedFiles.listEntries());
    long rowCount = 0;
    for (FileDigest file : files) {
      RowExtent extent = file.extent();
      if (extent == null || !entries.remove(file.getNormalizedEntry())) {
        return false;
      }
      rowCount += extent.rowCount();
    }
    return rowCount == load.rowCount();
  }

  List<Long> listSourceTableIds() {
    return sourceLoadNumbers.keySet().stream().sorted().toList();
  }

  /** Returns whether each row is from one of {@link #files}, or was present in the table. */
  boolean isComparable(long tableId) {
    return coverage == Coverage.ALL_ROWS
        || (coverage == Coverage.ALL_FILES && listSourceTableIds().equals(List.of(tableId)));
  }

  /**
   * Throws unless this content, which repeats {@code original}, puts each field into the same
   * column. A resend releases the rows that it replaces, so nothing could restore their values.
   */
  void checkSameColumns(TableSchema schema, LoadRecord original) {
    // Every change of a column takes an ID, and only an added column keeps its own.
    int lastColumnId = original.lastColumnId();
    long addedCount =
        schema.columns().stream().filter(column -> column.id() > lastColumnId).count();
    String mappingDigest = computeMappingDigest();
    // An added column takes a field from another only if a header can match both names.
    boolean keepsFields =
        lastColumnId + addedCount == schema.lastColumnId()
            && (addedCount == 0
                || schema.columns().stream()
                        .map(column -> FieldLayout.normalizeName(column.name()))
                        .distinct()
                        .count()
                    == schema.columns().size());
    if (mappingDigest == null || keepsFields) {
      return;
    }
    LoadedFiles loadedFiles = original.files();
    if (loadedFiles == null || !mappingDigest.equals(loadedFiles.mappingDigest())) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the columns of table \"%s\" have changed since load \"%s\", so its resend may put values into other columns; to read the files under the current columns, replace that load under another load ID (--replace)",
          schema.name(),
          original.loadId());
    }
  }

  private @Nullable String computeMappingDigest() {
    List<String> digests =
        files.stream().map(FileDigest::mappingDigest).filter(Objects::nonNull).toList();
    return digests.isEmpty() ? null : LoadDigests.sumDigests(digests);
  }

  /** Returns {@link #files} without the inserted rows. */
  List<FileDigest> listReadFiles() {
    return hasInsertedRows
        ? files.stream().filter(file -> file.interpretedDigest() != null).toList()
        : files;
  }

  /** Returns {@code load}, which has {@code rows}, with the record of what its queries read. */
  Commit.NewLoad describeQueries(
      CatalogState state, long tableId, Commit.NewLoad load, RowExtent rows) {
    LoadedFiles loadedFiles = load.files();
    if (loadedFiles == null
        || queryDigest == null
        || state.featureLevel() < LoadRecord.FEATURE_LEVEL) {
      return load;
    }
    String rowDigest =
        DigestingStream.hashStrings(
            List.of(rows.rowCount() + " " + rows.minTime() + " " + rows.maxTime()));
    return load.withDuplicateCheck(
        load.uniqueFile(),
        loadedFiles.withQueries(
            SourceSummaries.summarizeSources(
                state, tableId, sourceLoadNumbers, changesTimes, load.origin(), rows.rowCount()),
            coverage == Coverage.ALL_FILES
                ? LoadedFiles.formatEntry(queryDigest, rowDigest)
                : null),
        load.checkedVersion());
  }

  FileMatcher createMatcher() {
    return new FileMatcher(files, digests);
  }

  /** Returns what the load's record stores at {@code featureLevel}. */
  @Nullable LoadedFiles createLoadedFiles(int featureLevel) {
    List<String> entries =
        Stream.<Function<FileDigest, @Nullable String>>of(
                FileDigest::entry, FileDigest::pathEntry, FileDigest::valueEntry)
            .flatMap(getEntry -> files.stream().map(getEntry))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (featureLevel >= LoadRecord.FEATURE_LEVEL) {
      return LoadedFiles.of(
          entries,
          files.size() > LoadedFiles.MAX_FILE_COUNT ? Coverage.PARTIAL : coverage,
          listSourceTableIds(),
          computeMappingDigest());
    }
    // Without a stored coverage, some entries could pass for all.
    return featureLevel < LoadedFiles.FEATURE_LEVEL
            || entries.isEmpty()
            || coverage != Coverage.ALL_ROWS
        ? null
        : LoadedFiles.of(entries);
  }
}
