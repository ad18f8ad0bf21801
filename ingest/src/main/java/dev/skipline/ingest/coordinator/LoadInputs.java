package dev.skipline.ingest.coordinator;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.formats.InputOptions;
import dev.skipline.formats.InputReport;
import dev.skipline.formats.PartitionValue;
import dev.skipline.ingest.worker.WriteProtocol.ContentDigest;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import dev.skipline.planner.database.QueryContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The identities and reports of the inputs of one transaction. */
final class LoadInputs {
  private static final int MAX_MIXED_VALUE_COUNT = 5;
  private static final int MAX_PADDED_DIGIT_COUNT = 6;

  /**
   * @param file null if the input has encoded rows of INSERT statements
   */
  private record PendingInput(InputReport report, @Nullable FileDigest file) {}

  private final Supplier<Boolean> hasLegacyEntries;
  private final List<ContentDigest> digests = new ArrayList<>();
  private final List<FileDigest> files = new ArrayList<>();
  private final List<PendingInput> pendingInputs = new ArrayList<>();

  private boolean hasPartitionValues;
  private boolean hasContent;
  private boolean countsBlankRows = true;

  /**
   * @param hasLegacyEntries whether the table has a load whose entries cover partition values only
   *     as they were written
   */
  LoadInputs(Supplier<Boolean> hasLegacyEntries) {
    this.hasLegacyEntries = Suppliers.memoize(hasLegacyEntries::get);
  }

  /**
   * Reads the rest of {@code content}, whose splits may still be decoding.
   *
   * @param isUnique whether no other input may equal it
   * @param isFile false for encoded rows, which {@link InsertedRows} identifies
   */
  void addInput(
      DigestingStream content,
      InputOptions options,
      InputReport report,
      boolean isUnique,
      boolean isFile)
      throws IOException {
    // Equal files in two partitions hold different rows.
    List<PartitionValue> values = report.getPartitionValues();
    List<String> partition = formatPartition(values, Integer.MAX_VALUE);
    hasPartitionValues |= !partition.isEmpty();
    DigestingStream.Digests result = content.finishDigests(partition);
    digests.add(result.interpreted());
    Map<String, Integer> columnIdsByEarlierKey = new HashMap<>();
    for (PartitionValue value : values) {
      int columnId = value.column().id();
      columnIdsByEarlierKey.put(
          LoadedFiles.getKey(content.computeEntry(formatPartition(values, columnId))), columnId);
    }
    List<PartitionValue> normalizedValues =
        values.stream()
            .map(value -> value.normalizeText(options.fileName(), options.valueOptions()))
            .toList();
    List<String> normalizedPartition = formatPartition(normalizedValues, Integer.MAX_VALUE);
    List<String> paddedEntries =
        values.isEmpty() || !hasLegacyEntries.get()
            ? List.of()
            : listPaddedValues(normalizedValues)
                .map(padded -> formatPartition(padded, Integer.MAX_VALUE))
                .distinct()
                .filter(padded -> !padded.equals(partition) && !padded.equals(normalizedPartition))
                .map(content::computeEntry)
                .toList();
    List<String> directories = PartitionValue.listDirectories(options.partitionPath());
    FileDigest file =
        new FileDigest(
            options.fileName(),
            result.raw(),
            !isUnique,
            result.interpreted().variants().getFirst(),
            content.computeEntry(partition),
            columnIdsByEarlierKey,
            null,
            directories.isEmpty()
                ? null
                : content.computeEntry(List.of("/" + String.join("/", directories))),
            normalizedPartition.equals(partition)
                ? null
                : content.computeEntry(normalizedPartition),
            DigestingStream.hashStrings(List.of(report.getFieldMapping())),
            paddedEntries);
    pendingInputs.add(new PendingInput(report, isFile ? file : null));
  }

  /** Returns the usual spellings: some numbers with two digits, or all with one width. */
  private static Stream<List<PartitionValue>> listPaddedValues(List<PartitionValue> values) {
    List<List<PartitionValue>> choices =
        values.stream()
            .map(value -> Stream.of(value, value.padNumber(2)).distinct().toList())
            .toList();
    Stream<List<PartitionValue>> mixedWidths =
        values.size() <= MAX_MIXED_VALUE_COUNT
            ? Lists.cartesianProduct(choices).stream()
            : Stream.of();
    return Stream.concat(
        mixedWidths,
        IntStream.rangeClosed(2, MAX_PADDED_DIGIT_COUNT)
            .mapToObj(width -> values.stream().map(value -> value.padNumber(width)).toList()));
  }

  /** Formats the {@code values} of the columns whose IDs are below {@code endColumnId}. */
  private static List<String> formatPartition(List<PartitionValue> values, int endColumnId) {
    return values.stream()
        .filter(value -> value.column().id() < endColumnId)
        .map(value -> value.column().id() + "=" + value.text())
        .toList();
  }

  /** Finishes the reports of the inputs so far, all of whose splits must be decoded. */
  void finishReports(QueryContext context) {
    for (PendingInput input : pendingInputs) {
      input.report.finishReport().forEach(context::addNotice);
      hasContent |= input.report.hasContent();
      countsBlankRows &= input.report.countsBlankRows();
      if (input.file != null && input.report.hasRows()) {
        files.add(input.file.withExtent(input.report.getExtent()));
      }
    }
    pendingInputs.clear();
  }

  boolean hasPartitionValues() {
    return hasPartitionValues;
  }

  /** Returns whether a finished input has a row with a field that is not blank. */
  boolean hasContent() {
    return hasContent;
  }

  /** Returns whether {@link #hasContent} is exact, rather than true for uncounted blank rows. */
  boolean countsBlankRows() {
    return countsBlankRows;
  }

  void addInsertedRows(InsertedRows rows) {
    files.add(rows.computeDigest());
  }

  List<ContentDigest> getDigests() {
    return digests;
  }

  /** Returns the finished inputs that have rows. */
  List<FileDigest> getFiles() {
    return files;
  }

  static void checkDistinct(List<FileDigest> files) {
    Map<String, String> namesByKey = new HashMap<>();
    for (FileDigest file : files) {
      for (String key : file.listKeys()) {
        String otherName = file.isRepeatable() ? null : namesByKey.put(key, file.name());
        if (otherName != null) {
          throw SqlException.of(
              SqlState.UNIQUE_VIOLATION,
              "%s has the same content as %s; omit one, or use --allow-identical-files to load both",
              file.name(),
              otherName);
        }
      }
    }
  }
}
