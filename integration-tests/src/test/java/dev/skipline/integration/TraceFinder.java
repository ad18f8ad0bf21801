package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.segment.Segment;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;

/** Searches files for a text value: in their bytes, gzip content and decoded text columns. */
final class TraceFinder {
  private static final int MAX_COLUMN_ID = 8;

  private TraceFinder() {}

  /** Returns the files under {@code directory} that have {@code value}, relative to it. */
  static List<String> findFiles(Path directory, String value) throws IOException {
    List<String> found = new ArrayList<>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(directory)) {
      try {
        if (Files.isRegularFile(file) && containsValue(file, value)) {
          found.add(directory.relativize(file).toString());
        }
      } catch (NoSuchFileException _) {
        // The file was deleted after the listing.
      }
    }
    return found;
  }

  private static boolean containsValue(Path file, String value) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream input = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
      if (new String(input.readAllBytes(), ISO_8859_1).contains(value)) {
        return true;
      }
    }
    try (Segment segment = Segment.open(file)) {
      for (int columnId = 1; columnId <= MAX_COLUMN_ID; columnId++) {
        if (containsValue(segment, columnId, value)) {
          return true;
        }
      }
    } catch (SqlException _) {
      // The file is no segment.
    }
    return false;
  }

  private static boolean containsValue(Segment segment, int columnId, String value) {
    try {
      for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
        Vector values =
            segment
                .openColumn(chunk, columnId, DataType.TEXT)
                .readVector(0, segment.getRowCount(chunk));
        for (int row = 0; row < values.size(); row++) {
          if (value.equals(values.getValue(row))) {
            return true;
          }
        }
      }
    } catch (SqlException _) {
      // The column has another type.
    }
    return false;
  }
}
