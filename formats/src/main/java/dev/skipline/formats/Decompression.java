package dev.skipline.formats;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.hardwood.metadata.CompressionCodec;
import dev.skipline.core.memory.MemoryBudget;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.apache.commons.compress.compressors.brotli.BrotliCompressorInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.tukaani.xz.ArrayCache;
import org.tukaani.xz.XZInputStream;
import org.xerial.snappy.Snappy;

/** Decompresses CSV files and Parquet pages. */
final class Decompression {
  static final int SIGNATURE_BYTES = 10;

  private static final int BUFFER_BYTES = 1 << 16;

  /** After "BZh" and a level: the start of the first block. */
  private static final byte[] BZIP2_BLOCK_MAGIC = {0x31, 0x41, 0x59, 0x26, 0x53, 0x59};

  /** Creating a context takes half as long as decompressing a typical page. */
  private static final ThreadLocal<ZstdDecompressCtx> ZSTD_CONTEXTS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private Decompression() {}

  /** Returns the content of {@code input}, whose first bytes are {@code signature}. */
  static InputStream openStream(InputStream input, byte[] signature, MemoryBudget memory)
      throws IOException {
    if (GzipCompressorInputStream.matches(signature, signature.length)) {
      return openGzip(input);
    }
    if (ZstdUtils.matches(signature, signature.length)) {
      return new ZstdCompressorInputStream(input);
    }
    if (XZCompressorInputStream.matches(signature, signature.length)) {
      return new XZInputStream(
          new BufferedInputStream(input, BUFFER_BYTES), new ChargedArrays(memory));
    }
    // Text can start with "BZh" too.
    if (signature.length == SIGNATURE_BYTES
        && BZip2CompressorInputStream.matches(signature, signature.length)
        && Arrays.equals(Arrays.copyOfRange(signature, 4, SIGNATURE_BYTES), BZIP2_BLOCK_MAGIC)) {
      return new BZip2CompressorInputStream(new BufferedInputStream(input, BUFFER_BYTES), true);
    }
    return input;
  }

  /** The JDK's decompressor takes a damaged header of a later member for the end of the data. */
  private static InputStream openGzip(InputStream input) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(new BufferedInputStream(input, BUFFER_BYTES))
        .setDecompressConcatenated(true)
        .get();
  }

  /**
   * Stores the {@code size} bytes of the heap buffer {@code body} at {@code target[offset..)}.
   * Hardwood's decompressors retain a buffer of the largest page per thread, and do not verify the
   * CRC-32 of gzip.
   */
  static void decompressPage(
      ByteBuffer body, CompressionCodec codec, byte[] target, int offset, int size)
      throws IOException {
    int length =
        switch (size <= 0 ? CompressionCodec.UNCOMPRESSED : codec) {
          case UNCOMPRESSED -> {
            body.get(0, target, offset, size);
            yield size == 0 ? 0 : body.limit();
          }
          case ZSTD ->
              ZSTD_CONTEXTS
                  .get()
                  .decompressByteArray(
                      target, offset, size, body.array(), body.arrayOffset(), body.limit());
          case SNAPPY -> {
            // The native code does not check the bounds of its target.
            int declaredSize =
                Snappy.uncompressedLength(body.array(), body.arrayOffset(), body.limit());
            yield declaredSize != size
                ? declaredSize
                : Snappy.uncompress(body.array(), body.arrayOffset(), body.limit(), target, offset);
          }
          case LZ4_RAW -> readLz4Block(body, target, offset, size);
          case GZIP -> readStream(openGzip(openBody(body)), target, offset, size);
          case BROTLI ->
              readStream(new BrotliCompressorInputStream(openBody(body)), target, offset, size);
          case LZ4 -> readHadoopLz4(body, target, offset, size);
          case LZO -> throw new UnsupportedOperationException("LZO compression is not supported");
        };
    checkArgument(length == size, "a page has %s bytes instead of %s", length, size);
  }

  private static int readLz4Block(ByteBuffer block, byte[] target, int offset, int size) {
    return LZ4Factory.fastestInstance()
        .safeDecompressor()
        .decompress(block, 0, block.limit(), ByteBuffer.wrap(target), offset, size);
  }

  /**
   * Reads frames of a big-endian decompressed length and one or more blocks, each after its
   * compressed length. Older Arrow releases wrote one bare block under the same codec name.
   */
  private static int readHadoopLz4(ByteBuffer body, byte[] target, int offset, int size) {
    ByteBuffer frames = body.slice();
    int length = 0;
    try {
      while (length < size) {
        int frameSize = frames.getInt();
        int frameEnd = Objects.checkFromIndexSize(length, frameSize, size) + frameSize;
        while (length < frameEnd) {
          int blockSize = frames.getInt();
          ByteBuffer block = frames.slice(frames.position(), blockSize);
          length += readLz4Block(block, target, offset + length, frameEnd - length);
          frames.position(frames.position() + blockSize);
        }
      }
      return length;
    } catch (BufferUnderflowException | IndexOutOfBoundsException | LZ4Exception _) {
      return readLz4Block(body, target, offset, size);
    }
  }

  private static InputStream openBody(ByteBuffer body) {
    return new ByteBufInputStream(Unpooled.wrappedBuffer(body));
  }

  /** Reads to the end, where checksums are verified. Returns more than {@code size} for excess. */
  private static int readStream(InputStream input, byte[] target, int offset, int size)
      throws IOException {
    try (input) {
      return input.readNBytes(target, offset, size) + (input.read() < 0 ? 0 : 1);
    }
  }

  /** Charges the dictionary of xz, which is 64 MiB at its highest preset. */
  private static final class ChargedArrays extends ArrayCache {
    private final MemoryBudget memory;

    ChargedArrays(MemoryBudget memory) {
      this.memory = memory;
    }

    @Override
    public byte[] getByteArray(int size, boolean fillWithZeros) {
      memory.reserveBytes(size);
      return new byte[size];
    }

    @Override
    public void putArray(byte[] array) {
      memory.releaseBytes(array.length);
    }
  }
}
