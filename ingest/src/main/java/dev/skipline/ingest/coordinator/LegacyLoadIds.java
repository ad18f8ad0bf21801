package dev.skipline.ingest.coordinator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.List;
import java.util.Map;

/** Without a locale, earlier commands sent U+FFFD for each non-ASCII byte of a load ID. */
final class LegacyLoadIds {
  private LegacyLoadIds() {}

  /**
   * Throws UNIQUE_VIOLATION if {@code loadId} is unknown and an earlier release committed its
   * U+FFFD form, unless {@code replacedLoadIds} contains that form.
   */
  static void checkNotLoaded(
      String loadId, List<String> replacedLoadIds, Map<String, LoadRecord> loads) {
    String legacyId = new String(loadId.getBytes(UTF_8), US_ASCII);
    LoadRecord legacyLoad = loads.get(legacyId);
    if (legacyLoad != null
        && legacyLoad.origin() == null
        && !loads.containsKey(loadId)
        && !replacedLoadIds.contains(legacyId)) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load \"%s\" may repeat load \"%s\", whose ID an earlier release stored with U+FFFD for"
              + " each non-ASCII byte; if the rows are new, use another load ID",
          loadId,
          legacyId);
    }
  }
}
