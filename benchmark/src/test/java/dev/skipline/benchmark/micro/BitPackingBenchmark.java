package dev.skipline.benchmark.micro;

import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.encoding.UnpackKernels;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteSink;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The bit-packing kernels on one page in the L1 cache, in nanoseconds per page. */
public class BitPackingBenchmark extends Microbenchmark {
  private static final int COUNT = ColumnChunk.PAGE_ROWS;

  @Param({"1", "3", "8", "12", "16", "23", "40", "64"})
  public int width;

  private final ByteSink sink = new ByteSink();
  private final long[] bitmap = new long[ColumnChunk.PAGE_WORDS];
  private final long[] selectedHalf =
      new SplittableRandom(2).longs(ColumnChunk.PAGE_WORDS).toArray();
  private final int[] ints = new int[COUNT + Long.SIZE];
  private long[] values;
  private byte[] packed;

  @Setup
  public void generateValues() {
    values =
        new SplittableRandom(1)
            .longs(COUNT)
            .map(value -> value & BitPacker.getMask(width))
            .toArray();
    packValues();
    packed = Arrays.copyOf(sink.getArray(), sink.size() + UnpackKernels.PADDING_BYTES);
  }

  @Benchmark
  public void packValues() {
    sink.truncate(0);
    BitPacker.packValues(values, 0, COUNT, 0, width, sink);
  }

  @Benchmark
  public void unpackLongs() {
    UnpackKernels.unpackLongs(packed, 0, width, COUNT, 0, values, 0);
  }

  @Benchmark
  public void unpackInts() {
    UnpackKernels.unpackInts(
        packed, 0, Math.min(width, UnpackKernels.MAX_INT_WIDTH), COUNT, 0, ints, 0);
  }

  /** Needs AVX-512. */
  @Benchmark
  public void selectInts() {
    UnpackKernels.selectInts(
        packed,
        0,
        Math.min(width, UnpackKernels.MAX_INT_WIDTH),
        selectedHalf,
        0,
        selectedHalf.length,
        0,
        ints,
        0);
  }

  @Benchmark
  public void markRange() {
    UnpackKernels.markRange(
        packed, 0, width, 0, BitPacker.getMask(width - 1), bitmap, 0, bitmap.length);
  }
}
