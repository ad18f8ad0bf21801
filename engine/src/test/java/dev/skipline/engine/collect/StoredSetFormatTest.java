package dev.skipline.engine.collect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rollups store serialized sets, so these bytes must keep their meaning in every release. */
class StoredSetFormatTest {
  private static List<Object> decodeSet(DataType type, String... hexColumns) {
    GroupValues sets =
        GroupValues.create(
            type.equals(DataType.TEXT), true, new MemoryReservation(TestRows.createBudget()));
    sets.ensureCapacity(1);
    sets.addSerialized(
        new int[1], Arrays.stream(hexColumns).map(StoredSetFormatTest::parseColumn).toList());
    return Vectors.boxValues(sets.readValues(0, type));
  }

  private static Vector parseColumn(String hexBytes) {
    byte[] bytes = HexFormat.of().parseHex(hexBytes.replace(" ", ""));
    return new TextVector(1, bytes, new int[1], new int[] {bytes.length}, null);
  }

  @Test
  void sectionsOfNumbers() {
    assertThat(decodeSet(DataType.BIGINT, "0018000000000000 0500000000000000 ffffffffffffffff"))
        .containsExactlyInAnyOrder(5L, -1L);
    assertThat(decodeSet(DataType.BIGINT, "0118000000000000 0200000000000000 0900000000000000"))
        .containsExactlyInAnyOrder(128L, 131L);
    assertThat(
            decodeSet(
                DataType.BIGINT,
                "032c000000000000 0a00000000000000 0f01000000000000 0100000000000000 0004ff02 0000000000000000"))
        .containsExactlyInAnyOrder(10L, 14L, 271L);
  }

  /** Runs are merged one partition at a time, so a changed hash would count a value twice. */
  @Test
  void runsKeepTheirLayoutAndPartitions() {
    ByteRange run = LongRun.writeRun(new long[] {1, 2}, 2);
    String expected =
        "0232000000000000 0100000000000000 0200000000000000 7800000001000000 01 3c01000001000000 00 000200003d010000";
    assertThat(HexFormat.of().formatHex(run.bytes(), run.start(), run.end()))
        .isEqualTo(expected.replace(" ", ""));
    assertThat(decodeSet(DataType.BIGINT, expected)).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void numericAndOtherStrings() {
    assertThat(decodeSet(DataType.TEXT, "0010000000000000 7801000000000000", "026162 00"))
        .containsExactlyInAnyOrder("+12", "ab", "");
  }
}
