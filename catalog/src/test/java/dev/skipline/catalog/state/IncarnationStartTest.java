package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pins the format of incarnation IDs, which catalogs, storage nodes and backups store. */
class IncarnationStartTest {
  /** Its first groups resemble an epoch and further numeric fields. */
  private static final String UUID = "e1234567-1234-4321-8765-123456789012";

  @ParameterizedTest
  @CsvSource({"e1000000000-p12-, 0", "e1000000000-p12-i1500000000007-, 1500000000007"})
  void formatsAndParsesAnId(String prefix, long importedId) {
    var start = new IncarnationStart(1_000_000_000, 12, importedId);
    assertThat(start.formatId(UUID)).isEqualTo(prefix + UUID);
    assertThat(IncarnationStart.parseId(prefix + UUID)).isEqualTo(start);
  }

  @Test
  void parsesAClusterIdAsTheFirstIncarnation() {
    assertThat(IncarnationStart.parseId(UUID)).isEqualTo(new IncarnationStart(0, 0, 0));
  }
}
