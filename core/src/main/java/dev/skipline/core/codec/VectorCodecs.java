package dev.skipline.core.codec;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Codecs that send only the rows of a vector, not the unused capacity of its arrays. */
final class VectorCodecs {
  /** An array element once decoded, and its entry in the index or copy that a kernel builds. */
  private static final long LIST_ELEMENT_BYTES = 40;

  static final Codec<LongVector> LONG =
      Codec.ofLeaf(
          (output, vector) -> {
            NarrowLongs.writeLongs(output, vector.values(), vector.size());
            writeNulls(output, vector);
          },
          input -> {
            long[] values = NarrowLongs.readLongs(input);
            return new LongVector(values.length, values, readNulls(input, values.length));
          });

  static final Codec<DoubleVector> DOUBLE =
      Codec.ofLeaf(
          (output, vector) -> {
            ArrayCodec.DOUBLES.writePrefix(output, vector.values(), vector.size());
            writeNulls(output, vector);
          },
          input -> {
            double[] values = ArrayCodec.DOUBLES.readArray(input);
            return new DoubleVector(values.length, values, readNulls(input, values.length));
          });

  static final Codec<TextVector> TEXT =
      Codec.ofLeaf(VectorCodecs::writeText, VectorCodecs::readText);

  /** Fewer numerics are sent as objects. */
  private static final int MIN_UNBOXED_ROWS = 64;

  /**
   * An {@link ObjectVector} as it is sent.
   *
   * @param unscaled with {@code scales}, replaces {@code values} if they are numerics that fit 64
   *     bits
   */
  record BoxedRows(
      int size,
      Object[] values,
      boolean @Nullable [] nulls,
      @Nullable LongVector unscaled,
      @Nullable LongVector scales) {
    static BoxedRows of(ObjectVector vector) {
      int size = vector.size();
      UnboxedDecimals decimals =
          size < MIN_UNBOXED_ROWS
              ? null
              : UnboxedDecimals.find(UnboxedDecimals.unboxValues(vector));
      long[] unscaled = new long[decimals == null ? 0 : size];
      long[] scales = new long[unscaled.length];
      // A NULL row takes the scale of a neighbor, so that it does not make the scales differ.
      int scale =
          decimals == null
              ? 0
              : decimals.getScale(
                  IntStream.range(0, size)
                      .filter(row -> !vector.isNull(row))
                      .findFirst()
                      .orElse(0));
      for (int row = 0; decimals != null && row < size; row++) {
        if (!vector.isNull(row)) {
          unscaled[row] = decimals.lows()[row];
          scale = decimals.getScale(row);
          if (decimals.highs() != null && decimals.highs()[row] != unscaled[row] >> 63) {
            decimals = null;
          }
        }
        scales[row] = scale;
      }
      return decimals == null
          ? new BoxedRows(size, vector.values(), vector.nulls(), null, null)
          : new BoxedRows(
              size, new Object[0], vector.nulls(), LongVector.of(unscaled), LongVector.of(scales));
    }

    ObjectVector toVector() {
      if (unscaled == null || scales == null) {
        return new ObjectVector(size, values, nulls);
      }
      byte[] rowScales = new byte[size];
      boolean hasOneScale = true;
      for (int row = 0; row < size; row++) {
        rowScales[row] = (byte) scales.values()[row];
        hasOneScale &= rowScales[row] == rowScales[0];
      }
      return ObjectVector.ofUnboxed(
          size,
          new UnboxedDecimals(
              unscaled.values(), null, hasOneScale ? null : rowScales, rowScales[0]),
          nulls);
    }
  }

  private VectorCodecs() {}

  static Codec<VectorList> createListCodec() {
    Codec<Vector> vectorCodec = RecordCodec.getTypedCodec(Vector.class);
    return Codec.ofDelegate(
        (output, number, list) -> {
          output.addOverhead(LIST_ELEMENT_BYTES * list.size());
          vectorCodec.writeField(output, number, list.getVector());
        },
        input -> new VectorList(vectorCodec.readValue(input)));
  }

  static Codec<ObjectVector> createObjectCodec() {
    return RecordCodec.getTypedCodec(BoxedRows.class).adaptType(BoxedRows::of, BoxedRows::toVector);
  }

  private static void writeText(FieldOutput output, TextVector vector) {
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
      int[] starts = vector.starts();
      int[] ends = vector.ends();
      for (int row = 0; row < lengths.length; ) {
        // Decoded strings are usually adjacent, and are then copied in one call.
        int start = starts[row];
        int end = start;
        for (; row < lengths.length && (starts[row] == end || starts[row] == ends[row]); row++) {
          end += ends[row] - starts[row];
        }
        buffer.put(vector.bytes(), start, end - start);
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

  private static void writeNulls(FieldOutput output, Vector vector) {
    boolean[] nulls = vector.nulls();
    output.writeByte(nulls == null ? 0 : 1);
    if (nulls != null) {
      byte[] flags = new byte[vector.size()];
      for (int row = 0; row < flags.length; row++) {
        flags[row] = (byte) (nulls[row] ? 1 : 0);
      }
      output.reserveBytes(flags.length).put(flags);
    }
  }

  private static boolean @Nullable [] readNulls(ByteBuffer input, int size) {
    if (input.get() == 0) {
      return null;
    }
    byte[] flags = new byte[size];
    input.get(flags);
    boolean[] nulls = new boolean[size];
    for (int row = 0; row < size; row++) {
      nulls[row] = flags[row] != 0;
    }
    return nulls;
  }
}
