package dev.skipline.storage.encoding;

import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector species of all kernels: the machine's preferred shape, up to 512 bits. */
final class Species {
  private static final VectorShape SHAPE =
      VectorShape.forBitSize(Math.min(512, VectorShape.preferredShape().vectorBitSize()));

  static final VectorSpecies<Byte> BYTES = SHAPE.withLanes(byte.class);
  static final VectorSpecies<Integer> INTS = SHAPE.withLanes(int.class);
  static final VectorSpecies<Long> LONGS = SHAPE.withLanes(long.class);
  static final VectorSpecies<Double> DOUBLES = SHAPE.withLanes(double.class);
  static final int BYTE_LANES = BYTES.length();
  static final int INT_LANES = INTS.length();
  static final int LONG_LANES = LONGS.length();

  private Species() {}
}
