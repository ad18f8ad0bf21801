package dev.skipline.core.codec;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Codecs that send only the rows of a vector, not the unused capacity of its arrays. */
final class VectorCodecs {
  static final Codec<LongVector> LONG =
      new Codec<>(
          (output, vector) -> {
            NarrowLongs.writeLongs(output, vector.values(), vector.size());
            writeNulls(output, vector);
          },
          input -> {
            long[] values = NarrowLongs.readLongs(input);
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
    long[] lengths = new long[vector.size()];
    long textBytes = 0;
    for (int row = 0; row < lengths.length; row++) {
      lengths[row] = vector.getLength(row);
      textBytes += lengths[row];
    }
    NarrowLongs.writeLongs(output, lengths, lengths.length);
    // Rows that share a dictionary's bytes stay shared; otherwise they are sent back to back.
    boolean shared = textBytes > vector.bytes().length;
    ArrayCodec.INTS.writePrefix(output, vector.starts(), shared ? vector.size() : 0);
    if (shared) {
      ArrayCodec.BYTES.writePrefix(output, vector.bytes(), vector.bytes().length);
    } else {
      ByteBuffer buffer = output.reserveBytes(4 + textBytes).putInt((int) textBytes);
      for (int row = 0; row < lengths.length; row++) {
        buffer.put(vector.bytes(), vector.starts()[row], vector.getLength(row));
      }
    }
    writeNulls(output, vector);
  }

  private static TextVector readText(ByteBuffer input) {
    long[] lengths = NarrowLongs.readLongs(input);
    int[] sharedStarts = ArrayCodec.INTS.readArray(input);
    int[] starts = new int[lengths.length];
    int[] ends = new int[lengths.length];
    int end = 0;
    for (int row = 0; row < lengths.length; row++) {
      starts[row] = sharedStarts.length > 0 ? sharedStarts[row] : end;
      end = starts[row] + (int) lengths[row];
      ends[row] = end;
    }
    return new TextVector(
        starts.length,
        ArrayCodec.BYTES.readArray(input),
        starts,
        ends,
        readNulls(input, starts.length));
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
