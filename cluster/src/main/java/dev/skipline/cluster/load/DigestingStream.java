package dev.skipline.cluster.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;

/** Computes the XXH3-128 digest by which the retry of a load is told from other content. */
final class DigestingStream extends InputStream {
  private final InputStream input;
  private final HashStream128 hash = Hashing.xxh3_128().hashStream();

  /** The digest covers {@code interpretation}, a description of how the bytes are to be read. */
  DigestingStream(InputStream input, String interpretation) {
    this.input = input;
    hash.putString(interpretation);
  }

  /** Returns a digest of the inputs that does not depend on their order. */
  static String combineDigests(List<String> digests) {
    HashStream128 hash = Hashing.xxh3_128().hashStream();
    digests.stream().sorted().forEach(hash::putString);
    return HexFormat.of().formatHex(hash.get().toByteArray());
  }

  /** Reads the rest of the input and returns its digest. */
  String finishDigest() throws IOException {
    transferTo(OutputStream.nullOutputStream());
    return HexFormat.of().formatHex(hash.get().toByteArray());
  }

  @Override
  public int read() throws IOException {
    int value = input.read();
    if (value >= 0) {
      hash.putByte((byte) value);
    }
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = input.read(target, offset, length);
    if (count > 0) {
      hash.putBytes(target, offset, count);
    }
    return count;
  }
}
