package dev.skipline.ingest.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.error.SqlException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LegacyLoadIdsTest {
  @Test
  void refusesUnknownIdWhoseLegacyFormExists() {
    String legacyId = "k" + Character.toString(0xFFFD).repeat(2) + "ln";
    LoadRecord legacyLoad = createLegacyRecord(legacyId);
    Map<String, LoadRecord> loads = Map.of(legacyId, legacyLoad);
    assertThatThrownBy(() -> LegacyLoadIds.checkNotLoaded("köln", List.of(), loads))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(legacyId);

    LegacyLoadIds.checkNotLoaded("köln", List.of(legacyId), loads);
    LegacyLoadIds.checkNotLoaded("köln-2", List.of(), loads);
    LegacyLoadIds.checkNotLoaded(legacyId, List.of(), loads);
    LegacyLoadIds.checkNotLoaded("x", List.of(), Map.of("x", createLegacyRecord("x")));
    LegacyLoadIds.checkNotLoaded(
        "köln", List.of(), Map.of(legacyId, legacyLoad, "köln", createLegacyRecord("köln")));
  }

  static LoadRecord createLegacyRecord(String loadId) {
    return new LoadRecord(
        loadId, 1, "0", 1, 1, 1, 0, List.of(), false, 1, List.of(), false, null, null, 0, null,
        List.of(), Map.of(), null, null);
  }
}
