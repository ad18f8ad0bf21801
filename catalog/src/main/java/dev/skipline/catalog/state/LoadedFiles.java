package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.skipline.core.codec.Tag;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the inputs of a load, so that another load of one of them is recognized. Each file has
 * an <i>entry</i> of 32 hexadecimal digits: the first 24 of the digest of its decompressed bytes
 * and partition values, which are its <i>key</i>, and the first 8 of the digest that covers its
 * options too. A COPY counts as a file, and so do all rows of the load's INSERT statements
 * together.
 *
 * @param entries the concatenated entries of the load's files that have rows, and then their
 *     alternative entries, which survive a change of the columns or of a directory's spelling
 * @param supersededEntries those of the other loads that have had its ID
 * @param coverage null below {@link LoadRecord#FEATURE_LEVEL}; see {@link LoadRecord#getCoverage}
 * @param sourceTableIds the tables that the queries of the load have read; null if there is none,
 *     or below that feature level
 * @param mappingDigest covers the column that each field of its files went to; null if it has no
 *     file, or below that feature level
 * @param sourceSummary null unless it has {@code sourceTableIds}
 * @param queryEntry null unless it has the result of a large query. Its key covers the text and
 *     parameters of the statements, and the rest the number and times of the rows.
 * @param supersededCopies those of the other loads that have had its ID; null if none read a table
 */
public record LoadedFiles(
    String entries,
    String supersededEntries,
    @Nullable Coverage coverage,
    @Nullable List<Long> sourceTableIds,
    @Nullable String mappingDigest,
    @Nullable SourceSummary sourceSummary,
    @Nullable String queryEntry,
    @Nullable Copies supersededCopies) {
  /** What the queries of several loads have read. */
  public record Copies(List<Long> sourceTableIds, SourceSummary summary) {}

  /** Which rows of a load come from an input with an entry. */
  public enum Coverage {
    @Tag(1)
    ALL_ROWS,
    /** The others are the result of a large query, which never left the storage nodes. */
    @Tag(2)
    ALL_FILES,
    @Tag(3)
    PARTIAL,
    /** {@link LoadExpiry} has discarded the entries. */
    @Tag(4)
    EXPIRED
  }

  /** The feature level from which commits may have this record. */
  public static final int FEATURE_LEVEL = 5;

  /** Keeps a commit within one log entry. */
  public static final int MAX_FILE_COUNT = 100_000;

  public static final int ENTRY_LENGTH = 32;

  private static final int KEY_LENGTH = 24;
  private static final long UNKNOWN_TABLE_ID = -1;

  /** Returns the record of a load from below {@link LoadRecord#FEATURE_LEVEL}. */
  public static LoadedFiles of(List<String> entries) {
    return of(entries, null, List.of(), null);
  }

  public static LoadedFiles of(
      List<String> entries,
      @Nullable Coverage coverage,
      List<Long> sourceTableIds,
      @Nullable String mappingDigest) {
    return new LoadedFiles(
        String.join("", Iterables.limit(entries, MAX_FILE_COUNT)),
        "",
        coverage,
        sourceTableIds.isEmpty() ? null : sourceTableIds,
        mappingDigest,
        null,
        null,
        null);
  }

  public LoadedFiles withQueries(@Nullable SourceSummary summary, @Nullable String entry) {
    return new LoadedFiles(
        entries,
        supersededEntries,
        coverage,
        sourceTableIds,
        mappingDigest,
        summary,
        entry,
        supersededCopies);
  }

  /** Returns the record for a restored table, in whose cluster other IDs may mean other tables. */
  LoadedFiles replaceTableId(long oldTableId, long newTableId) {
    UnaryOperator<List<Long>> replaceIds =
        ids ->
            ids.stream()
                .map(id -> id == oldTableId ? newTableId : UNKNOWN_TABLE_ID)
                .distinct()
                .toList();
    return new LoadedFiles(
        entries,
        supersededEntries,
        coverage,
        sourceTableIds == null ? null : replaceIds.apply(sourceTableIds),
        mappingDigest,
        sourceSummary,
        queryEntry,
        supersededCopies == null
            ? null
            : new Copies(
                replaceIds.apply(supersededCopies.sourceTableIds), supersededCopies.summary));
  }

  /** Returns the length of its lists of entries and keys. */
  public long countCharacters() {
    return (long) entries.length()
        + supersededEntries.length()
        + (sourceSummary == null ? 0 : sourceSummary.countCharacters())
        + (supersededCopies == null
            ? 0
            : supersededCopies.summary.countCharacters()
                + (long) Long.BYTES * supersededCopies.sourceTableIds.size());
  }

  /** Returns the {@link SourceSummary#expiredDays} of all loads that have had its ID. */
  @Nullable List<Integer> findExpiredSourceDays() {
    return SourceSummary.mergeDays(
        sourceSummary == null ? null : sourceSummary.expiredDays(),
        supersededCopies == null ? null : supersededCopies.summary.expiredDays());
  }

  int countEntries() {
    return entries.length() / ENTRY_LENGTH;
  }

  /** Returns the entry of a file from its digests without and with its options. */
  public static String formatEntry(String fileDigest, String interpretedDigest) {
    return getKey(fileDigest) + interpretedDigest.substring(0, ENTRY_LENGTH - KEY_LENGTH);
  }

  /** Returns the key of an entry, or of the digest of a file. */
  public static String getKey(String entry) {
    return entry.substring(0, KEY_LENGTH);
  }

  public List<String> listEntries() {
    return splitEntries(entries);
  }

  LoadedFiles withoutSupersededEntries() {
    return withSuperseded("", null);
  }

  private LoadedFiles withSuperseded(String newEntries, @Nullable Copies newCopies) {
    return new LoadedFiles(
        entries,
        newEntries,
        coverage,
        sourceTableIds,
        mappingDigest,
        sourceSummary,
        queryEntry,
        newCopies);
  }

  /** Returns {@link #supersededCopies} once another load has taken this one's ID. */
  private @Nullable Copies collectCopies() {
    if (sourceTableIds == null) {
      return supersededCopies;
    }
    Copies own =
        new Copies(sourceTableIds, requireNonNullElse(sourceSummary, SourceSummary.UNKNOWN));
    Copies earlier = requireNonNullElse(supersededCopies, own);
    return new Copies(
        Stream.concat(earlier.sourceTableIds.stream(), sourceTableIds.stream()).distinct().toList(),
        earlier.summary.mergeRemoved(own.summary));
  }

  public List<String> listSupersededEntries() {
    return splitEntries(supersededEntries);
  }

  static Set<String> collectKeys(@Nullable LoadedFiles files) {
    return files == null
        ? Set.of()
        : Set.copyOf(Lists.transform(files.listEntries(), LoadedFiles::getKey));
  }

  public static List<String> splitEntries(String entries) {
    return Splitter.fixedLength(ENTRY_LENGTH).omitEmptyStrings().splitToList(entries);
  }

  /** Returns the files of a load that takes the ID of a load with {@code previous}. */
  static @Nullable LoadedFiles supersedeFiles(
      @Nullable LoadedFiles files, @Nullable LoadedFiles previous) {
    if (previous == null) {
      return files;
    }
    LoadedFiles successor = files == null ? of(List.of()) : files;
    Set<String> superseded =
        new LinkedHashSet<>(splitEntries(previous.supersededEntries + previous.entries));
    successor.listEntries().forEach(superseded::remove);
    if (previous.queryEntry != null && !successor.hasSameQuery(previous)) {
      superseded.add(previous.queryEntry);
    }
    return successor.withSuperseded(String.join("", superseded), previous.collectCopies());
  }

  /** Returns whether other content has taken the ID of {@code current} from this large query. */
  public boolean repeatsSupersededQuery(LoadedFiles current) {
    // The same statement again is a refresh, which reads newer rows than the load that it replaces.
    return queryEntry != null
        && !hasSameQuery(current)
        && current.listSupersededEntries().contains(queryEntry);
  }

  private boolean hasSameQuery(LoadedFiles other) {
    return queryEntry != null
        && other.queryEntry != null
        && getKey(queryEntry).equals(getKey(other.queryEntry));
  }
}
