package dev.skipline.storage.io;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.zip.CRC32;

/**
 * Computes the value that distinguishes a stored file from other intact files.
 *
 * <p>The whole-file CRC32C cannot always do that. Data followed by its own CRC32C contributes a
 * constant to an enclosing CRC32C, so all segments of one block have the same one, and a manifest's
 * depends only on its header. The fingerprint of those files is their CRC-32, which has another
 * polynomial. That of a longer segment is its whole-file CRC32C, derived from the block checksums
 * without reading the blocks; readers verify those.
 */
public final class Fingerprints {
  /** The CRC32C polynomial. The most significant bit is the coefficient of x^0. */
  private static final int POLYNOMIAL = 0x82F63B78;

  private static final int ONE = 1 << 31;
  private static final int BLOCK_FACTOR = computeShiftFactor(ChecksummedFile.BLOCK_BYTES);
  private static final int READ_BYTES = 64 << 10;

  private interface RangeReader {
    ByteBuffer readRange(long offset, int length) throws IOException;
  }

  private Fingerprints() {}

  public static int computeFingerprint(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      return computeFingerprint(
          file.length(),
          (offset, length) -> {
            byte[] bytes = new byte[length];
            file.seek(offset);
            file.readFully(bytes);
            return ByteBuffer.wrap(bytes);
          });
    }
  }

  public static int computeFingerprint(byte[] content) {
    try {
      return computeFingerprint(
          content.length,
          (offset, length) -> ByteBuffer.wrap(content, (int) offset, length).slice());
    } catch (IOException impossible) {
      throw new AssertionError(impossible);
    }
  }

  private static int computeFingerprint(long byteCount, RangeReader file) throws IOException {
    int contentLength = findContentLength(byteCount, file);
    if (contentLength <= ChecksummedFile.BLOCK_BYTES) {
      CRC32 fingerprint = new CRC32();
      for (long offset = 0; offset < byteCount; offset += READ_BYTES) {
        fingerprint.update(file.readRange(offset, (int) Math.min(READ_BYTES, byteCount - offset)));
      }
      return (int) fingerprint.getValue();
    }
    int tailLength = (int) (byteCount - contentLength);
    ByteBuffer tail = file.readRange(contentLength, tailLength).order(ByteOrder.LITTLE_ENDIAN);
    // crc(a, b) = crc(a) * x^(8 * length(b)) + crc(b)
    int checksum = 0;
    for (int remaining = contentLength; remaining > 0; remaining -= ChecksummedFile.BLOCK_BYTES) {
      int factor =
          remaining >= ChecksummedFile.BLOCK_BYTES ? BLOCK_FACTOR : computeShiftFactor(remaining);
      checksum = multiplyPolynomials(checksum, factor) ^ tail.getInt();
    }
    return multiplyPolynomials(checksum, computeShiftFactor(tailLength))
        ^ Corruption.computeChecksum(tail.array(), tail.arrayOffset(), tailLength);
  }

  /** Returns the content length in the trailer of a {@link ChecksummedFile}, or 0 without one. */
  private static int findContentLength(long byteCount, RangeReader file) throws IOException {
    if (byteCount <= ChecksummedFile.BLOCK_BYTES) {
      return 0;
    }
    ByteBuffer trailer =
        file.readRange(byteCount - ChecksummedFile.TRAILER_BYTES, ChecksummedFile.TRAILER_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    int contentLength = trailer.getInt(0);
    return ChecksummedFile.isTrailerIntact(trailer)
            && ChecksummedFile.computeByteCount(contentLength) == byteCount
        ? contentLength
        : 0;
  }

  /** Returns x^(8 * byteCount) modulo the polynomial. */
  private static int computeShiftFactor(int byteCount) {
    int factor = ONE;
    int square = ONE >>> Byte.SIZE;
    for (int exponent = byteCount; exponent != 0; exponent >>>= 1) {
      if ((exponent & 1) != 0) {
        factor = multiplyPolynomials(factor, square);
      }
      square = multiplyPolynomials(square, square);
    }
    return factor;
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    for (; left != 0; left <<= 1) {
      product ^= right & (left >> 31);
      right = (right >>> 1) ^ (POLYNOMIAL & -(right & 1));
    }
    return product;
  }
}
