package dev.skipline.core.codec;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Codecs that send only the rows of a vector, not the unused capacity of its arrays. */
final class VectorCodecs {
  static final Codec<LongVector> LONG =
      new Codec<>(
          (output, vector) -> {
            ArrayCodec.LONGS.writePrefix(output, vector.values(), vector.size());
            writeNulls(output, vector);
          },
          input -> {
            long[] values = ArrayCodec.LONGS.readArray(input);
            return new LongVector(values.length, values, readNulls(input, values.length));
          });

  static final Codec<DoubleVector> DOUBLE =
      new Codec<>(
          (output, vector) -> {
            ArrayCodec.DOUBLES.writePrefix(output, vector.values(), vector.size());
            writeNulls(output, vector);
          },
          input -> {
            double[] values = ArrayCodec.DOUBLES.readArray(input);
            return new DoubleVector(values.length, values, readNulls(input, values.length));
          });

  static final Codec<TextVector> TEXT =
      new Codec<>(VectorCodecs::writeText, VectorCodecs::readText);

  private VectorCodecs() {}

  private static void writeText(MessageWriter output, TextVector vector) {
    long textBytes = 0;
    for (int row = 0; row < vector.size(); row++) {
      textBytes += vector.getLength(row);
    }
    // Rows that share a dictionary's bytes stay shared; a selection from a larger array is copied.
    if (textBytes < vector.bytes().length) {
      VectorBuilder builder = new VectorBuilder(DataType.TEXT, vector.size());
      builder.appendVector(vector);
      vector = (TextVector) builder.build();
    }
    ArrayCodec.BYTES.writePrefix(
        output, vector.bytes(), (int) Math.min(textBytes, vector.bytes().length));
    ArrayCodec.INTS.writePrefix(output, vector.starts(), vector.size());
    ArrayCodec.INTS.writePrefix(output, vector.ends(), vector.size());
    writeNulls(output, vector);
  }

  private static TextVector readText(ByteBuffer input) {
    byte[] bytes = ArrayCodec.BYTES.readArray(input);
    int[] starts = ArrayCodec.INTS.readArray(input);
    int[] ends = ArrayCodec.INTS.readArray(input);
    return new TextVector(starts.length, bytes, starts, ends, readNulls(input, starts.length));
  }

  private static void writeNulls(MessageWriter output, Vector vector) {
    boolean[] nulls = vector.nulls();
    output.writeByte(nulls == null ? 0 : 1);
    if (nulls != null) {
      ByteBuffer buffer = output.reserveBytes(vector.size());
      for (int row = 0; row < vector.size(); row++) {
        buffer.put((byte) (nulls[row] ? 1 : 0));
      }
    }
  }

  private static boolean @Nullable [] readNulls(ByteBuffer input, int size) {
    if (input.get() == 0) {
      return null;
    }
    boolean[] nulls = new boolean[size];
    for (int row = 0; row < size; row++) {
      nulls[row] = input.get() != 0;
    }
    return nulls;
  }
}
