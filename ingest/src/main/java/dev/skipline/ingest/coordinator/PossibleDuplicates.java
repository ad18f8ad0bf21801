package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.formats.RowExtent;
import dev.skipline.ingest.worker.StrayDays;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import dev.skipline.storage.part.Part;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares files with a load from below {@link LoadedFiles#FEATURE_LEVEL}, after its digest has
 * matched none of them. That digest is a sum, which shows neither that a file is one of its terms
 * nor that it is not. The load's row count, days and time range can only rule a file out.
 */
final class PossibleDuplicates {
  private static final Pattern COMPRESSION_SUFFIX = Pattern.compile("(?i)\\.(gz|zstd?|xz|bz2)$");

  private PossibleDuplicates() {}

  /** Throws UNIQUE_VIOLATION if {@code load} has no entries and may hold one of {@code files}. */
  static void checkFiles(
      List<FileDigest> files, boolean isPerFile, LoadRecord load, TableSchema schema) {
    LoadOrigin origin = load.origin();
    if ((origin != null && origin.fileCount() == 0) || !FileMatcher.lacksEntries(load)) {
      return;
    }
    for (FileDigest file : files) {
      if (isPerFile && FileMatcher.listSummedFileNames(load).contains(file.name())) {
        throw createRefusal(file, "has the name of a file of", load);
      }
      if (!load.removed() && mayHoldFile(load, origin, file, schema)) {
        throw createRefusal(file, "has a row count and event times that fit a file of", load);
      }
    }
  }

  private static boolean mayHoldFile(
      LoadRecord load, @Nullable LoadOrigin origin, FileDigest file, TableSchema schema) {
    RowExtent extent = file.extent();
    if (extent == null) {
      return true;
    }
    if (extent.rowCount() > load.rowCount() || !mayHoldMainDay(load, extent)) {
      return false;
    }
    // Version 0.1.0 recorded neither names nor times.
    if (origin == null) {
      return true;
    }
    return coversTimes(origin, extent, schema)
        && (origin.fileCount() > 1
            || (extent.rowCount() == load.rowCount()
                && (mayBeSameFile(file.name(), origin.listFileNames().getFirst())
                    || decompressesToLoad(file, load))));
  }

  /**
   * Whether {@code file}, under any name, is a compressed copy of the only file of {@code load}.
   */
  private static boolean decompressesToLoad(FileDigest file, LoadRecord load) {
    String entry = file.entry();
    return entry != null
        && entry.equals(
            LoadedFiles.formatEntry(entry, LoadDigests.computeContentDigest(load.digest())));
  }

  /** The digest of a single file has ruled out equal bytes, but not another compression. */
  private static boolean mayBeSameFile(String name, String loadedName) {
    return removeCompressionSuffix(name).equals(removeCompressionSuffix(loadedName))
        || !getCompressionSuffix(name).equals(getCompressionSuffix(loadedName));
  }

  private static String getCompressionSuffix(String name) {
    return name.substring(removeCompressionSuffix(name).length());
  }

  private static boolean coversTimes(LoadOrigin origin, RowExtent extent, TableSchema schema) {
    if (!extent.hasTimes()) {
      return true;
    }
    long unitMicros = LoadOrigin.getTimeUnitMicros(schema);
    Long firstTime = origin.firstTime();
    Long lastTime = origin.lastTime();
    return firstTime != null
        && lastTime != null
        && firstTime <= extent.minTime() * unitMicros
        && extent.maxTime() * unitMicros <= lastTime;
  }

  /** Stray rows widen a load's time range, but cannot include a day with many rows. */
  private static boolean mayHoldMainDay(LoadRecord load, RowExtent extent) {
    return load.days().contains(extent.mainDay())
        || (load.days().stream().anyMatch(Part::isStrayDay)
            && !StrayDays.isUsualDay(extent.mainDayRowCount(), load.rowCount()));
  }

  private static String removeCompressionSuffix(String name) {
    return COMPRESSION_SUFFIX.matcher(name).replaceFirst("");
  }

  private static SqlException createRefusal(FileDigest file, String evidence, LoadRecord load) {
    return SqlException.of(
        SqlState.UNIQUE_VIOLATION,
        "%s %s load \"%s\", which was committed before finalize-upgrade and has no digest per file to compare; omit the file, or use --allow-identical-files if its rows are new",
        file.name(),
        evidence,
        load.loadId());
  }
}
