package dev.skipline.ingest.coordinator;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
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
import org.jspecify.annotations.Nullable;

/** The identities and reports of the inputs of one transaction. */
final class LoadInputs {
  /**
   * @param file null if the input is not compared with others
   */
  private record PendingInput(InputReport report, @Nullable FileDigest file) {}

  private final List<ContentDigest> digests = new ArrayList<>();
  private final List<FileDigest> files = new ArrayList<>();
  private final List<PendingInput> pendingInputs = new ArrayList<>();

  private boolean hasPartitionValues;

  /**
   * Reads the rest of {@code content}, whose splits may still be decoding.
   *
   * @param isUnique whether no other input may equal it
   * @param isRecorded whether later loads can recognize it even if it is not unique
   */
  void addInput(
      DigestingStream content,
      String fileName,
      InputReport report,
      boolean isUnique,
      boolean isRecorded)
      throws IOException {
    // Equal files in two partitions hold different rows.
    List<String> partition = new ArrayList<>();
    for (PartitionValue value : report.getPartitionValues()) {
      partition.add(value.column().id() + "=" + value.text());
    }
    hasPartitionValues |= !partition.isEmpty();
    DigestingStream.Digests result = content.finishDigests(partition);
    digests.add(result.interpreted());
    FileDigest file =
        new FileDigest(
            fileName, result.raw(), !isUnique, result.interpreted().variants().getFirst());
    pendingInputs.add(new PendingInput(report, isUnique || isRecorded ? file : null));
  }

  /** Finishes the reports of the inputs so far, all of whose splits must be decoded. */
  void finishReports(QueryContext context) {
    for (PendingInput input : pendingInputs) {
      input.report.finishReport().forEach(context::addNotice);
      if (input.file != null && input.report.hasRows()) {
        files.add(input.file);
      }
    }
    pendingInputs.clear();
  }

  boolean hasPartitionValues() {
    return hasPartitionValues;
  }

  List<ContentDigest> getDigests() {
    return digests;
  }

  /** Returns the finished inputs that have rows and are unique or recorded. */
  List<FileDigest> getFiles() {
    return files;
  }

  static void checkDistinct(List<FileDigest> files) {
    Map<String, String> namesByDigest = new HashMap<>();
    for (FileDigest file : files) {
      String otherName = file.isRepeatable() ? null : namesByDigest.put(file.digest(), file.name());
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
