package dev.skipline.storage.encoding;

import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector species of all kernels: the machine's preferred shape, from 128 to 512 bits. */
public final class Species {
  private static final VectorShape SHAPE =
      VectorShape.forBitSize(Math.clamp(VectorShape.preferredShape().vectorBitSize(), 128, 512));

  public static final VectorSpecies<Byte> BYTES = SHAPE.withLanes(byte.class);
  public static final VectorSpecies<Short> SHORTS = SHAPE.withLanes(short.class);
  public static final VectorSpecies<Integer> INTS = SHAPE.withLanes(int.class);
  public static final VectorSpecies<Long> LONGS = SHAPE.withLanes(long.class);

  public static final VectorSpecies<Double> DOUBLES = SHAPE.withLanes(double.class);

  /** As many ints as {@link #LONGS} has lanes. */
  static final VectorSpecies<Integer> HALF_INTS =
      VectorShape.forBitSize(SHAPE.vectorBitSize() / 2).withLanes(int.class);

  /** At least as many bytes as {@link #INTS} has lanes. */
  static final VectorSpecies<Byte> QUARTER_BYTES =
      VectorShape.forBitSize(Math.max(64, SHAPE.vectorBitSize() / 4)).withLanes(byte.class);

  public static final int BYTE_LANES = BYTES.length();
  public static final int SHORT_LANES = SHORTS.length();
  public static final int INT_LANES = INTS.length();
  public static final int LONG_LANES = LONGS.length();

  /** Whether lane compression and expansion are single instructions, as they are with AVX-512. */
  public static final boolean HAS_COMPRESS = SHAPE == VectorShape.S_512_BIT;

  /**
   * Whether they are at least faster than scalar code. With AVX2, a table gives the permutation.
   */
  static final boolean CAN_COMPRESS =
      HAS_COMPRESS
          || (SHAPE == VectorShape.S_256_BIT && "amd64".equals(System.getProperty("os.arch")));

  /** Whether a fused multiply-add is an instruction. The JVM emulates it very slowly otherwise. */
  static final boolean HAS_FMA = SHAPE != VectorShape.S_128_BIT;

  private Species() {}
}
