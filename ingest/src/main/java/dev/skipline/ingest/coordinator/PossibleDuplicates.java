package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.skipline.catalog.state.LoadExpiry;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.SourceSummary;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Timestamps;
import dev.skipline.formats.RowExtent;
import dev.skipline.ingest.worker.StrayDays;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import dev.skipline.storage.part.Part;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares files with a load that lacks an entry for some of its files, after nothing has matched
 * them. Its digest shows neither that it has a file nor that it does not, and other options change
 * a file's row count and times. Only a distance between their days rules a file out.
 */
final class PossibleDuplicates {
  /** The offsets of two time zones differ by up to 26 hours. */
  private static final int MAX_DAY_SHIFT = 2;

  static final String EXPIRY_REMEDY =
      "to add such rows anyway, use COPY or INSERT without a load ID and without replacing anything, and repeat any DELETE";

  private PossibleDuplicates() {}

  /** Returns whether {@code extent} may be that of an input whose load record has expired. */
  static boolean hasExpiredMainDay(
      @Nullable List<Integer> expiredDays, @Nullable RowExtent extent) {
    return extent != null
        && extent.hasTimes()
        && LoadExpiry.isExpiredDay(expiredDays, extent.mainDay());
  }

  /** Throws UNIQUE_VIOLATION if one of {@code files} may be in a load whose record has expired. */
  static void checkExpiredFiles(List<FileDigest> files, Map<String, LoadRecord> loads) {
    // A record outlives its files if it has rows without a time, or of later days.
    Set<Integer> remainingDays =
        loads.values().stream()
            .filter(LoadRecord::hasExpiredFiles)
            .flatMap(load -> load.days().stream())
            .collect(Collectors.toSet());
    List<Integer> expiredDays = LoadExpiry.findExpiredDays(loads);
    for (FileDigest file : files) {
      RowExtent extent = file.extent();
      if (hasExpiredMainDay(expiredDays, extent)
          || (extent != null && remainingDays.contains(extent.mainDay()))) {
        throw SqlException.of(
            SqlState.UNIQUE_VIOLATION,
            "%s may be a file of a load whose record has expired; omit the file, or, %s",
            file.name(),
            EXPIRY_REMEDY);
      }
    }
  }

  /** Throws UNIQUE_VIOLATION if {@code load} may hold one of {@code files} without an entry. */
  static void checkFiles(
      List<FileDigest> files, boolean isPerFile, LoadRecord load, TableSchema schema) {
    if (load.getCoverage() != LoadedFiles.Coverage.PARTIAL) {
      return;
    }
    List<String> names = isPerFile ? FileMatcher.listSummedFileNames(load) : List.of();
    for (FileDigest file : files) {
      if (names.contains(file.name())) {
        throw createRefusal(file, "has the name of a file of", load);
      }
      if (refusesOwnFiles(load) && isNearDays(file, load, schema)) {
        throw createRefusal(file, "may be a file of", load);
      }
    }
  }

  /** Returns whether a rerun of a file of {@code load} would double or revive rows. */
  static boolean refusesOwnFiles(LoadRecord load) {
    return !load.removed() || load.hasDeletedRows();
  }

  /** Throws UNIQUE_VIOLATION if a query may have copied the rows of a file from another load. */
  static void checkCopies(LoadContent content, SourceLoads sources, TableSchema schema) {
    List<FileMatcher.Match> matches = sources.findMatches(content.createMatcher());
    if (!matches.isEmpty()) {
      throw createCopyRefusal(
          matches.getFirst().file(),
          "has the content of a file of a table that was read by",
          sources.copies().getLast());
    }
    for (LoadRecord copy : sources.isComplete() ? List.<LoadRecord>of() : sources.copies()) {
      for (FileDigest file : content.files()) {
        if ((isNearDays(file, copy, schema) && !beginsAfter(file.extent(), copy, schema))
            || (requireNonNull(copy.findSourceSummary()).changesTimes()
                && mayBeInSources(file.extent(), copy, schema, false))) {
          throw createCopyRefusal(
              file,
              "may be a file of a table that can no longer be compared, and was read by",
              copy);
        }
      }
    }
  }

  /** Returns whether {@code load} has rows of the main day of {@code extent}. */
  static boolean hasMainDay(LoadRecord load, @Nullable RowExtent extent) {
    return extent == null
        || load.days().contains(extent.hasTimes() ? extent.mainDay() : Part.NO_DAY);
  }

  /**
   * Returns whether {@code copy} may hold {@code rows}, if they repeat a load of a source.
   *
   * @param isKnownId whether a source is known to have their load ID
   */
  static boolean mayHoldRows(
      LoadRecord copy, RowExtent rows, TableSchema schema, boolean isKnownId) {
    if (requireNonNull(copy.findSourceSummary()).changesTimes()
        && (isKnownId || mayBeInSources(rows, copy, schema, false))) {
      return true;
    }
    return (hasMainDay(copy, rows) || (rows.hasTimes() && mayBeStray(rows, copy)))
        && !beginsAfter(rows, copy, schema);
  }

  /**
   * Returns whether the times of {@code extent} allow it to be in a source of {@code copy}, which
   * may lack all of its rows.
   *
   * @param allowsShift whether another time zone may have moved its times by up to a day
   */
  static boolean mayBeInSources(
      @Nullable RowExtent extent, LoadRecord copy, TableSchema schema, boolean allowsShift) {
    SourceSummary summary = requireNonNull(copy.findSourceSummary());
    Long firstTime = summary.firstTime();
    Long lastTime = summary.lastTime();
    if (extent == null || !extent.hasTimes() || firstTime == null || lastTime == null) {
      return true;
    }
    long unitMicros = LoadOrigin.getTimeUnitMicros(schema);
    long shiftMicros = allowsShift ? Timestamps.MICROS_PER_DAY : 0;
    // A row with a wrong time can put lastTime years after the copy. A local day can be the next.
    return (extent.mainDay() <= TimeUnit.MILLISECONDS.toDays(copy.commitTimeMillis()) + 1
            || hasMainDay(copy, extent))
        && extent.minTime()
            >= Math.floorDiv(LongMath.saturatedSubtract(firstTime, shiftMicros), unitMicros)
        && extent.maxTime()
            <= Math.floorDiv(LongMath.saturatedAdd(lastTime, shiftMicros), unitMicros);
  }

  /** Lets the files that follow a copy of a table load, even on the day of the copy. */
  private static boolean beginsAfter(
      @Nullable RowExtent extent, LoadRecord copy, TableSchema schema) {
    LoadOrigin origin = copy.origin();
    Long lastTime = origin == null ? null : origin.lastTime();
    return extent != null
        && extent.hasTimes()
        && lastTime != null
        && extent.minTime() * LoadOrigin.getTimeUnitMicros(schema) > lastTime;
  }

  private static boolean isNearDays(FileDigest file, LoadRecord load, TableSchema schema) {
    RowExtent extent = file.extent();
    if (schema.timeColumnId() == null || extent == null || !extent.hasTimes()) {
      return true;
    }
    int day = extent.mainDay();
    if (day == Part.NO_DAY) {
      return load.days().contains(day);
    }
    return load.days().stream()
            .filter(loadDay -> loadDay != Part.NO_DAY && !Part.isStrayDay(loadDay))
            .anyMatch(loadDay -> isNearDay(day, loadDay))
        || mayBeStray(extent, load);
  }

  /** Another date order exchanges the day and the month. */
  private static boolean isNearDay(long day, long otherDay) {
    LocalDate date = LocalDate.ofEpochDay(day);
    LocalDate exchanged =
        date.getDayOfMonth() <= 12
            ? LocalDate.of(date.getYear(), date.getDayOfMonth(), date.getMonthValue())
            : date;
    return Math.min(Math.abs(day - otherDay), Math.abs(exchanged.toEpochDay() - otherDay))
        <= MAX_DAY_SHIFT;
  }

  /** A load lists no day of its stray rows, which cannot include a day with many rows. */
  private static boolean mayBeStray(RowExtent extent, LoadRecord load) {
    if (load.days().stream().noneMatch(Part::isStrayDay)
        || StrayDays.isUsualDay(extent.mainDayRowCount(), load.rowCount())) {
      return false;
    }
    LoadOrigin origin = load.origin();
    Long firstTime = origin == null ? null : origin.firstTime();
    Long lastTime = origin == null ? null : origin.lastTime();
    return firstTime == null
        || lastTime == null
        || (Math.floorDiv(firstTime, Timestamps.MICROS_PER_DAY) - MAX_DAY_SHIFT <= extent.mainDay()
            && extent.mainDay()
                <= Math.floorDiv(lastTime, Timestamps.MICROS_PER_DAY) + MAX_DAY_SHIFT);
  }

  private static SqlException createCopyRefusal(FileDigest file, String evidence, LoadRecord copy) {
    return SqlException.of(
        SqlState.UNIQUE_VIOLATION,
        "%s %s the query of load \"%s\"; omit the file, or use a new --load-id or --allow-identical-files if its rows are new",
        file.name(),
        evidence,
        copy.loadId());
  }

  private static SqlException createRefusal(FileDigest file, String evidence, LoadRecord load) {
    return SqlException.of(
        SqlState.UNIQUE_VIOLATION,
        "%s %s load \"%s\", which lacks a digest of each file to compare, since it began before finalize-upgrade or has over %d files; omit the file, or use a new --load-id or --allow-identical-files if its rows are new",
        file.name(),
        evidence,
        load.loadId(),
        LoadedFiles.MAX_FILE_COUNT);
  }
}
