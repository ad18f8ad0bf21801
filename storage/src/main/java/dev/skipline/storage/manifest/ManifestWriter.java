package dev.skipline.storage.manifest;

import dev.skipline.core.type.Representation;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.synopsis.StoredRepresentations;
import dev.skipline.storage.synopsis.Synopsis;
import dev.skipline.storage.synopsis.SynopsisTableWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes the layout of {@link Manifest}, holding one column's synopses as objects at a time. */
final class ManifestWriter {
  private ManifestWriter() {}

  static byte[] writeManifest(List<SegmentSummary> summaries) {
    List<SegmentSummary.Content> segments =
        summaries.stream().map(SegmentSummary::readContent).toList();
    ByteSink fields = new ByteSink();
    fields.writeVarLong(segments.size());
    segments.forEach(segment -> fields.writeVarLong(segment.chunkRowCounts().length));
    Map<Integer, Representation> columns = new TreeMap<>();
    for (SegmentSummary.Content segment : segments) {
      for (int rowCount : segment.chunkRowCounts()) {
        fields.writeVarLong(rowCount);
      }
      segment.columns().forEach((id, column) -> columns.put(id, column.representation()));
    }
    fields.writeVarLong(columns.size());
    ByteSink blocks = new ByteSink();
    columns.forEach((id, representation) -> {
      int start = blocks.size();
      writeTables(segments, id, representation, blocks);
      blocks.writeInt(id);
      blocks.writeInt(Corruption.computeChecksum(blocks.getArray(), start, blocks.size() - start));
      fields.writeVarLong(id);
      fields.writeVarLong(blocks.size() - start);
    });

    ByteSink header = new ByteSink();
    header.writeInt(Manifest.FORMAT_VERSION);
    header.writeInt(Manifest.PREFIX_BYTES + fields.size());
    header.writeBytes(fields);
    ByteSink file = new ByteSink();
    file.writeInt(Manifest.MAGIC);
    file.writeInt(Corruption.computeChecksum(header.getArray(), 0, header.size()));
    file.writeBytes(header);
    file.writeBytes(blocks);
    return file.toByteArray();
  }

  private static void writeTables(
      List<SegmentSummary.Content> segments,
      int columnId,
      Representation representation,
      ByteSink sink) {
    List<Synopsis> segmentSynopses = new ArrayList<>();
    List<Synopsis> chunkSynopses = new ArrayList<>();
    for (SegmentSummary.Content segment : segments) {
      List<Synopsis> chunks = segment.readSynopses(columnId);
      segmentSynopses.add(Synopsis.merge(chunks));
      chunkSynopses.addAll(chunks);
    }
    StoredRepresentations.writeRepresentation(representation, sink);
    SynopsisTableWriter.writeTable(List.of(Synopsis.merge(segmentSynopses)), representation, sink);
    SynopsisTableWriter.writeTable(segmentSynopses, representation, sink);
    SynopsisTableWriter.writeTable(chunkSynopses, representation, sink);
  }
}
