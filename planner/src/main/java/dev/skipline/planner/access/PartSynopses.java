package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;

import dev.skipline.storage.manifest.ColumnSynopses;
import dev.skipline.storage.manifest.Manifest;
import java.util.Map;

/** A part's manifest header, and the synopses of some of its columns by column ID. */
public record PartSynopses(Manifest manifest, Map<Integer, ColumnSynopses> columns) {

  public ColumnSynopses getColumn(int columnId) {
    return requireNonNull(columns.get(columnId));
  }
}
