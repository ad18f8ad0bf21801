package dev.skipline.ingest.coordinator;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;

/** Computes the XXH3-128 digest by which the retry of a load is told from other content. */
final class DigestingStream extends InputStream {
  /**
   * @param interpreted covers the description of how the bytes are read; the catalog stores it
   * @param raw does not cover that description
   */
  record Digests(String interpreted, String raw) {}

  private final InputStream input;
  private final HashStream128 rawHash = Hashing.xxh3_128().hashStream();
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
    return formatDigest(hash);
  }

  /** Reads the rest of the input and returns its digests, which also cover {@code suffixes}. */
  Digests finishDigests(List<String> suffixes) throws IOException {
    transferTo(OutputStream.nullOutputStream());
    suffixes.forEach(hash::putString);
    suffixes.forEach(rawHash::putString);
    return new Digests(formatDigest(hash), formatDigest(rawHash));
  }

  private static String formatDigest(HashStream128 hash) {
    return HexFormat.of().formatHex(hash.get().toByteArray());
  }

  @Override
  public int read() throws IOException {
    int value = input.read();
    if (value >= 0) {
      hash.putByte((byte) value);
      rawHash.putByte((byte) value);
    }
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = input.read(target, offset, length);
    if (count > 0) {
      hash.putBytes(target, offset, count);
      rawHash.putBytes(target, offset, count);
    }
    return count;
  }
}
