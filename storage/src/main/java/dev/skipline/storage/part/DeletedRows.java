package dev.skipline.storage.part;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;
import org.roaringbitmap.buffer.MutableRoaringBitmap;

/**
 * Rows of one segment that a DELETE has hidden. A row's <i>position</i> has its chunk in the high
 * 16 bits and its index within that chunk in the low ones.
 *
 * @param bitmap the positions as a Roaring bitmap in its portable format; no bytes if there are
 *     none
 */
public record DeletedRows(byte[] bitmap) {
  public static final DeletedRows NONE = new DeletedRows(new byte[0]);

  public static int computePosition(int chunk, int row) {
    return chunk << Character.SIZE | row;
  }

  public static DeletedRows ofPositions(int... positions) {
    return encodeBitmap(MutableRoaringBitmap.bitmapOf(positions));
  }

  /** Collects rows in at most 8 KiB per chunk. */
  public static final class Builder {
    private final MutableRoaringBitmap positions = new MutableRoaringBitmap();

    public void addRow(int chunk, int row) {
      positions.add(computePosition(chunk, row));
    }

    public long estimateBytes() {
      return positions.getLongSizeInBytes();
    }

    public DeletedRows build() {
      return encodeBitmap(positions);
    }
  }

  private static DeletedRows encodeBitmap(MutableRoaringBitmap positions) {
    if (positions.isEmpty()) {
      return NONE;
    }
    positions.runOptimize();
    ByteBuffer bytes = ByteBuffer.allocate(positions.serializedSizeInBytes());
    positions.serialize(bytes);
    return new DeletedRows(bytes.array());
  }

  /** Reads the bytes in place. */
  private ImmutableRoaringBitmap openBitmap() {
    return isEmpty()
        ? ImmutableRoaringBitmap.bitmapOf()
        : new ImmutableRoaringBitmap(ByteBuffer.wrap(bitmap));
  }

  public boolean isEmpty() {
    return bitmap.length == 0;
  }

  public int countRows() {
    return openBitmap().getCardinality();
  }

  public int countRows(int chunk) {
    return (int)
        openBitmap().rangeCardinality(computePosition(chunk, 0), computePosition(chunk + 1, 0));
  }

  /** Returns the positions in ascending order. */
  public int[] listPositions() {
    return openBitmap().toArray();
  }

  /** Passes the indexes of the rows of {@code chunk} to {@code action}, in ascending order. */
  public void forEachRow(int chunk, IntConsumer action) {
    PeekableIntIterator positions = openBitmap().getIntIterator();
    positions.advanceIfNeeded(computePosition(chunk, 0));
    while (positions.hasNext() && positions.peekNext() >>> Character.SIZE == chunk) {
      action.accept((char) positions.next());
    }
  }

  /** Returns the ascending indexes of the other rows of a chunk of {@code rowCount} rows. */
  public int[] listRemainingRows(int chunk, int rowCount) {
    boolean[] isDeleted = new boolean[rowCount];
    forEachRow(chunk, row -> isDeleted[row] = true);
    return IntStream.range(0, rowCount).filter(row -> !isDeleted[row]).toArray();
  }

  /** Returns the ascending indexes of the rows of {@code chunk}. */
  public int[] listRows(int chunk) {
    IntStream.Builder rows = IntStream.builder();
    forEachRow(chunk, rows);
    return rows.build().toArray();
  }

  /** Returns the rows of the chunks from {@code first} through {@code last}. */
  public DeletedRows selectChunks(int first, int last) {
    ImmutableRoaringBitmap positions = openBitmap();
    long start = computePosition(first, 0);
    long end = computePosition(last + 1, 0);
    return isEmpty() || (positions.first() >= start && positions.last() < end)
        ? this
        : encodeBitmap(positions.selectRange(start, end));
  }

  public DeletedRows subtractRows(DeletedRows other) {
    return encodeBitmap(ImmutableRoaringBitmap.andNot(openBitmap(), other.openBitmap()));
  }

  public DeletedRows union(DeletedRows other) {
    return encodeBitmap(ImmutableRoaringBitmap.or(openBitmap(), other.openBitmap()));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof DeletedRows rows && Arrays.equals(bitmap, rows.bitmap);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bitmap);
  }

  @Override
  public String toString() {
    return openBitmap().toString();
  }
}
