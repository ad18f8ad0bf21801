package dev.skipline.benchmark.micro;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** Text input, as in a CSV load, and text output, as in a result, in nanoseconds per value. */
@OperationsPerInvocation(TextFormatBenchmark.ROW_COUNT)
public class TextFormatBenchmark extends Microbenchmark {
  static final int ROW_COUNT = 16_384;

  private static final List<TypeKind> KINDS =
      List.of(
          TypeKind.BOOLEAN,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.DECIMAL,
          TypeKind.DOUBLE,
          TypeKind.TEXT,
          TypeKind.TIMESTAMPTZ);

  @Param({"BOOLEAN", "INTEGER", "BIGINT", "DECIMAL", "DOUBLE", "TEXT", "TIMESTAMPTZ"})
  public TypeKind kind;

  private final ByteArrayList text = new ByteArrayList();
  private final int[] offsets = new int[ROW_COUNT + 1];
  private DataType type;
  private Vector values;

  @Setup
  public void prepareValues() {
    // On a server, every type shapes the profiles of the code that they share.
    KINDS.forEach(this::generateValues);
    generateValues(kind);
  }

  @Benchmark
  public void formatValues() {
    text.clear();
    for (int row = 0; row < ROW_COUNT; row++) {
      TextFormat.UTC.formatRow(type, values, row, text);
      offsets[row + 1] = text.size();
    }
  }

  @Benchmark
  public Vector parseValues() {
    VectorBuilder builder = new VectorBuilder(type, ROW_COUNT);
    for (int row = 0; row < ROW_COUNT; row++) {
      TextFormat.UTC.parseInto(type, text.elements(), offsets[row], offsets[row + 1], builder);
    }
    return builder.build();
  }

  private void generateValues(TypeKind valueKind) {
    SplittableRandom random = new SplittableRandom(1);
    type = valueKind == TypeKind.DECIMAL ? DataType.ofDecimal(12, 4) : DataType.of(valueKind);
    values =
        VectorBuilder.buildVector(
            type,
            Stream.<Object>generate(() ->
                    switch (valueKind) {
                      case BOOLEAN -> random.nextLong(2);
                      case INTEGER, DECIMAL -> random.nextLong(1L << random.nextInt(1, 24));
                      case DOUBLE -> random.nextDouble(1000);
                      case TEXT -> Long.toHexString(random.nextLong());
                      default ->
                          1_800_000_000_000_000L + random.nextLong(Timestamps.MICROS_PER_DAY);
                    })
                .limit(ROW_COUNT)
                .toList());
    formatValues();
    parseValues();
  }
}
