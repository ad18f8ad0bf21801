package dev.skipline.storage.part;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyHashTest {
  /** A changed hash would send lookups to the wrong segments of stored indexes. */
  @Test
  void hashesKeepTheirStoredValues() {
    assertThat(KeyHash.hashRows(LongVector.of(0, -1, 1234567890123L)).values())
        .containsExactly(7579, 1233, 5012);
    assertThat(
            KeyHash.hashRows(
                    VectorBuilder.buildVector(DataType.TEXT, List.of("", "a", "é".repeat(50))))
                .values())
        .containsExactly(11738, 5189, 6952);
  }

  @Test
  void equalDoublesHaveOneHash() {
    double otherNaN = Double.longBitsToDouble(0xFFF8000000000123L);
    long[] hashes =
        KeyHash.hashRows(new DoubleVector(4, new double[] {0.0, -0.0, Double.NaN, otherNaN}, null))
            .values();

    assertThat(hashes).containsExactly(hashes[0], hashes[0], hashes[2], hashes[2]);
  }

  @Test
  void nullsSpreadOverTheHashes() {
    Vector nulls = VectorBuilder.buildVector(DataType.TEXT, Collections.nCopies(1000, null));

    assertThat(Arrays.stream(KeyHash.hashRows(nulls).values()).distinct().count())
        .isGreaterThan(900);
  }
}
