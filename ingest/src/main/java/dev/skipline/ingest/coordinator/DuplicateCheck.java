package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.UniqueFile;
import dev.skipline.catalog.state.UnrecordedErasures;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.rewrite.Retention;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import dev.skipline.storage.part.Table;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link DuplicatePolicy} of one load. It throws DUPLICATE_FILE only if the table has
 * all rows of all files, and UNIQUE_VIOLATION if it has or had some.
 *
 * <p>The commit names the load version that was checked. The catalog refuses it if an equal file
 * has been loaded since, and the committer then checks the later state.
 */
final class DuplicateCheck {
  /** What became of the rows of a file in one load. If loads differ, the first constant applies. */
  private enum Status {
    /** The new load replaces them. */
    REPLACING,
    PRESENT,
    DELETED,
    LOST,
    OVERWRITTEN,
    EXPIRED,
    OTHER_OPTIONS,
    NEW_PARTITION_COLUMN,
    REMOVED
  }

  private record Finding(FileDigest file, LoadRecord load, Status status) {}

  private final DuplicatePolicy policy;
  private final LossRecovery recovery;
  private final LoadContent content;
  private final List<FileDigest> files;
  private final List<String> replacedLoadIds;
  private final boolean isOverwrite;

  DuplicateCheck(
      DuplicatePolicy policy,
      LossRecovery recovery,
      LoadContent content,
      List<String> replacedLoadIds,
      boolean isOverwrite) {
    this.isOverwrite = isOverwrite;
    this.policy = policy;
    this.recovery = recovery;
    this.content = content;
    files = content.files();
    this.replacedLoadIds = replacedLoadIds;
  }

  /** Throws if {@code policy} does not allow acknowledging the repetition of {@code original}. */
  static void checkRepetition(DuplicatePolicy policy, Table table, LoadRecord original) {
    if (!policy.reportsRepetition()) {
      return;
    }
    boolean hasDeletedRows = original.countDeletedRows() > 0;
    if (policy.isPerFile() && (hasDeletedRows || original.lacksRows(table, Long.MIN_VALUE))) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "%s removed rows from load \"%s\"; to add all of its rows again, use a new --load-id",
          hasDeletedRows ? "DELETE" : "retention",
          original.loadId());
    }
    throw new SqlException(
        SqlState.DUPLICATE_FILE,
        "the content is already loaded under the same load ID"
            + (original.hasOverwrittenRows()
                ? ", and a range with its rows was overwritten later"
                : "")
            + (hasDeletedRows ? ", and DELETE has removed rows of it" : ""));
  }

  /** Checks {@code load} in {@code state}, and returns it with the precondition for its commit. */
  Commit.NewLoad checkLoad(CatalogState state, Commit.NewLoad load) {
    Table table = state.getTable(recovery.tableId());
    Map<String, LoadRecord> loads = state.getLoads(recovery.tableId());
    LoadRecord original = loads.get(load.loadId());
    if (original == null || original.removed()) {
      checkFindings(state, load.loadId(), findFiles(state, load.loadId()));
    } else if (policy.reportsRepetition()
        && load.matchesDigest(original.digest())
        && !Retention.isIncomplete(table, original)
        && original.isRepeatedBy(
            load::matchesDigest, load.lastColumnId(), replacedLoadIds, loads)) {
      checkRepetition(policy, table, original);
    }
    if (state.featureLevel() < LoadedFiles.FEATURE_LEVEL) {
      return load.withDuplicateCheck(createUniqueFile(load), null, null);
    }
    return load.withDuplicateCheck(
        null,
        content.createLoadedFiles(state.featureLevel()),
        policy.equals(DuplicatePolicy.NONE) ? null : state.loadVersion());
  }

  /** Returns the precondition below the feature level, which compares whole loads only. */
  private @Nullable UniqueFile createUniqueFile(Commit.NewLoad load) {
    String idPrefix = policy.idPrefix();
    if (idPrefix == null || files.isEmpty() || !replacedLoadIds.isEmpty()) {
      return null;
    }
    String digest =
        policy.isPerFile()
            ? files.getFirst().digest()
            : LoadDigests.computeContentDigest(load.digest());
    return new UniqueFile(idPrefix, digest, content.digests());
  }

  /** Returns a finding for each file that the table has or had, except those that are replaced. */
  private List<Finding> findFiles(CatalogState state, String loadId) {
    String idPrefix = policy.idPrefix();
    if (idPrefix == null || files.isEmpty()) {
      return List.of();
    }
    Table table = state.getTable(recovery.tableId());
    FileMatcher matcher = content.createMatcher();
    Map<FileDigest, Finding> findings = new HashMap<>();
    for (LoadRecord load : listLoads(state)) {
      List<FileMatcher.Match> matches =
          load.loadId().startsWith(idPrefix) ? matcher.findMatches(load) : List.of();
      if (isOverwrite && !hasOrHadContent(load)) {
        // An overwrite removes the earlier rows of its files, so only its own repetition matters.
        continue;
      }
      boolean hasExpiredRows = !matches.isEmpty() && load.lacksRows(table, Long.MIN_VALUE);
      for (FileMatcher.Match match : matches) {
        Status status = classifyMatch(match, hasExpiredRows, loadId);
        if (status != null) {
          findings.merge(
              match.file(),
              new Finding(match.file(), load, status),
              BinaryOperator.minBy(Comparator.comparing(Finding::status)));
        }
      }
    }
    return files.stream()
        .map(findings::get)
        .filter(finding -> finding != null && finding.status != Status.REPLACING)
        .toList();
  }

  private List<LoadRecord> listLoads(CatalogState state) {
    return UnrecordedErasures.listLoads(state, state.getTable(recovery.tableId()));
  }

  private boolean hasOrHadContent(LoadRecord load) {
    return Stream.concat(Stream.of(load.digest()), load.supersededDigests().stream())
        .map(LoadDigests::computeContentDigest)
        .anyMatch(content.digests()::contains);
  }

  /** Returns null if the match does not keep the file from being loaded. */
  private @Nullable Status classifyMatch(
      FileMatcher.Match match, boolean hasExpiredRows, String loadId) {
    LoadRecord load = match.load();
    boolean hasSameRows =
        match.hasSameOptions()
            || (policy.isPerFile() && !match.dependsOnColumns() && !load.loadId().equals(loadId));
    if (match.isSuperseded() || load.removed()) {
      return hasSameRows || match.mayHaveDeletedRows() ? Status.REMOVED : null;
    }
    if (replacedLoadIds.contains(load.loadId())) {
      return Status.REPLACING;
    }
    if (!hasSameRows) {
      return match.dependsOnColumns() ? Status.NEW_PARTITION_COLUMN : Status.OTHER_OPTIONS;
    }
    if (load.countDeletedRows() > 0) {
      return Status.DELETED;
    }
    if (load.hasOverwrittenRows()) {
      return Status.OVERWRITTEN;
    }
    return load.incomplete() ? Status.LOST : hasExpiredRows ? Status.EXPIRED : Status.PRESENT;
  }

  private void checkFindings(CatalogState state, String loadId, List<Finding> findings) {
    if (findings.isEmpty()) {
      checkLoadsWithoutEntries(state);
      return;
    }
    for (Finding finding : findings) {
      if (finding.status != Status.PRESENT) {
        throw createRefusal(finding, describeProblem(finding, loadId));
      }
    }
    Finding first = findings.getFirst();
    if (findings.size() < files.size()) {
      throw createRefusal(
          first,
          "so %d of %d files are already loaded; %s, or --allow-identical-files to add all"
              .formatted(findings.size(), files.size(), describeRemedyOfOverlap(findings)));
    }
    for (String replacedId : replacedLoadIds) {
      LoadRecord replaced = state.getLoads(recovery.tableId()).get(replacedId);
      if (replaced == null || !replaced.removed()) {
        throw createRefusal(
            first,
            "which was committed without replacing load \"%s\"; use DROP LOAD to remove a load, or --allow-identical-files to add the rows again"
                .formatted(replacedId));
      }
    }
    List<LoadRecord> holders = findings.stream().map(Finding::load).distinct().toList();
    Set<Long> lostLoadNumbers = recovery.findLoadsWithLostRows(state, holders);
    for (Finding finding : findings) {
      if (lostLoadNumbers.contains(finding.load.loadNumber())) {
        throw createRefusal(
            finding, describeProblem(new Finding(finding.file, finding.load, Status.LOST), loadId));
      }
    }
    throw SqlException.of(
        SqlState.DUPLICATE_FILE,
        "the content is already loaded as \"%s\"%s",
        first.load.loadId(),
        holders.size() == 1 ? "" : " and " + (holders.size() - 1) + " more");
  }

  private String describeRemedyOfOverlap(List<Finding> findings) {
    if (!replacedLoadIds.isEmpty()) {
      return "omit them, or use --replace for their loads too";
    }
    return findings.stream()
            .map(Finding::load)
            .distinct()
            .allMatch(load -> FileMatcher.listSummedFileNames(load).isEmpty())
        ? "use --per-file to add only the others"
        : "omit them to add only the others";
  }

  /** Throws if a file may be in a load whose digest cannot show that. */
  private void checkLoadsWithoutEntries(CatalogState state) {
    String idPrefix = policy.idPrefix();
    if (idPrefix == null) {
      return;
    }
    if (isOverwrite) {
      checkCopiedOverwrites(state);
      return;
    }
    PossibleDuplicates.checkExpiredFiles(files, state.getLoads(recovery.tableId()));
    TableSchema schema = state.getTable(recovery.tableId()).schema();
    List<LoadRecord> loads =
        listLoads(state).stream()
            .filter(load ->
                load.loadId().startsWith(idPrefix) && !replacedLoadIds.contains(load.loadId()))
            .toList();
    loads.forEach(load -> PossibleDuplicates.checkFiles(files, policy.isPerFile(), load, schema));
    for (SourceLoads sources :
        SourceLoads.findSources(
            state, loads.stream().filter(PossibleDuplicates::refusesOwnFiles).toList())) {
      PossibleDuplicates.checkCopies(content, sources, schema);
    }
  }

  /** Throws if the load repeats an overwrite of a table from which this one has rows. */
  private void checkCopiedOverwrites(CatalogState state) {
    List<LoadRecord> copies =
        SourceSummaries.findCopiesOfOverwrite(
            state, listLoads(state), content.digests().getFirst());
    if (!copies.isEmpty()) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "the same overwrite was applied to a table that was read by the query of load \"%s\"; use a new --load-id to overwrite the range again, including the rows that arrived since",
          copies.getLast().loadId());
    }
  }

  private static String describeProblem(Finding finding, String loadId) {
    return switch (finding.status) {
      case DELETED ->
          "from which DELETE removed rows; omit the file, or use a new --load-id or"
              + " --allow-identical-files to add all of its rows again";
      case LOST -> "which has lost rows; send all of its files with its ID as --load-id";
      case OVERWRITTEN ->
          "from which a range overwrite removed rows; restore its removal (see system.removals), or use --replace-range"
              + " with a new --load-id";
      case EXPIRED ->
          "from which retention removed rows; use --allow-identical-files to add all rows again,"
              + " or --replace with its ID so that the remaining ones are not doubled";
      case OTHER_OPTIONS ->
          "which read it with other options; use --replace with its ID, or"
              + " --allow-identical-files to add the rows again";
      case NEW_PARTITION_COLUMN ->
          "which was read before a partition column in its path was added, renamed or dropped; use"
              + " --replace with its ID to read it again, or --allow-identical-files to add the rows again";
      case REMOVED ->
          "which was removed or replaced; restore that load, or use %s to add the rows again"
              .formatted(
                  finding.load.loadId().equals(loadId)
                      ? "a new --load-id"
                      : "--allow-identical-files");
      case REPLACING, PRESENT -> throw new IllegalArgumentException("status " + finding.status);
    };
  }

  private static SqlException createRefusal(Finding finding, String problem) {
    return SqlException.of(
        SqlState.UNIQUE_VIOLATION,
        "%s has the content of a file of load \"%s\", %s",
        finding.file.name(),
        finding.load.loadId(),
        problem);
  }
}
