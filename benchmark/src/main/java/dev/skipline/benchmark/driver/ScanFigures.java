package dev.skipline.benchmark.driver;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** How much of the table one query read, according to EXPLAIN ANALYZE. */
public record ScanFigures(
    long chunksTotal,
    long chunksRead,
    long rowsTotal,
    long rowsRead,
    long bytesRead,
    long nodesContacted,
    double planningMillis) {
  public static final String EXPLAIN_PREFIX = "EXPLAIN (ANALYZE, FORMAT JSON) ";

  public static ScanFigures parse(List<List<@Nullable String>> rows) {
    JsonNode json = JsonMapper.shared().readTree(rows.getFirst().getFirst());
    return new ScanFigures(
        json.required("chunks_total").asLong(),
        json.required("chunks_read").asLong(),
        json.required("rows_total").asLong(),
        json.required("rows_read").asLong(),
        json.required("bytes_read").asLong(),
        json.required("nodes_contacted").asLong(),
        json.required("planning_ms").asDouble());
  }

  public double getChunkPercent() {
    return 100.0 * (double) chunksRead / (double) chunksTotal;
  }

  public double getRowPercent() {
    return 100.0 * (double) rowsRead / (double) rowsTotal;
  }
}
