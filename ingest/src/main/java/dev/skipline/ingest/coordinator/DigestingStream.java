package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.ingest.worker.WriteProtocol.ContentDigest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the XXH3-128 digest by which the retry of a load is told from other content. */
final class DigestingStream extends InputStream {
  /**
   * @param interpreted covers the description of how the bytes are read; the catalog stores it
   * @param raw does not cover that description
   */
  record Digests(ContentDigest interpreted, String raw) {}

  private final InputStream input;
  private final HashStream128 rawHash = Hashing.xxh3_128().hashStream();
  private final String interpretation;
  private final List<String> legacyInterpretations;
  private final Map<String, HashStream128> legacyHashes = new HashMap<>();

  private @Nullable DigestingStream decompressed;

  /**
   * @param interpretation a description of how the bytes are to be read
   * @param legacyInterpretations the descriptions that earlier releases may have hashed
   */
  DigestingStream(InputStream input, String interpretation, List<String> legacyInterpretations) {
    this.input = input;
    this.interpretation = interpretation;
    this.legacyInterpretations = legacyInterpretations;
    for (String legacy : legacyInterpretations) {
      legacyHashes.put(legacy, Hashing.xxh3_128().hashStream().putString(legacy));
    }
  }

  static String hashStrings(List<String> strings) {
    HashStream128 hash = Hashing.xxh3_128().hashStream();
    strings.forEach(hash::putString);
    return formatDigest(hash);
  }

  /** Returns a stream of {@code content}, which is decompressed from this one, and digests it. */
  InputStream digestDecompressed(InputStream content) {
    decompressed = new DigestingStream(content, interpretation, List.of());
    return decompressed;
  }

  /**
   * Returns the entry in {@link LoadedFiles} of the finished input, whatever its compression, with
   * {@code suffixes}.
   */
  String computeEntry(List<String> suffixes) {
    String raw = requireNonNullElse(decompressed, this).computeRawDigest(suffixes);
    return LoadedFiles.formatEntry(raw, addInterpretation(raw));
  }

  /**
   * Reads the rest of the input and returns its digests. All but the legacy ones cover {@code
   * suffixes}.
   */
  Digests finishDigests(List<String> suffixes) throws IOException {
    transferTo(OutputStream.nullOutputStream());
    String raw = computeRawDigest(suffixes);
    List<String> variants = new ArrayList<>(List.of(addInterpretation(raw)));
    legacyInterpretations.forEach(
        legacy -> variants.add(formatDigest(requireNonNull(legacyHashes.get(legacy)))));
    return new Digests(new ContentDigest(variants), raw);
  }

  private String computeRawDigest(List<String> suffixes) {
    HashStream128 hash = rawHash.copy();
    suffixes.forEach(hash::putString);
    return formatDigest(hash);
  }

  private String addInterpretation(String rawDigest) {

    return hashStrings(List.of(rawDigest, interpretation));
  }

  private static String formatDigest(HashStream128 hash) {
    return HexFormat.of().formatHex(hash.get().toByteArray());
  }

  @Override
  public int read() throws IOException {
    int value = input.read();
    if (value >= 0) {
      legacyHashes.values().forEach(hash -> hash.putByte((byte) value));
      rawHash.putByte((byte) value);
    }
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = input.read(target, offset, length);
    if (count > 0) {
      legacyHashes.values().forEach(hash -> hash.putBytes(target, offset, count));
      rawHash.putBytes(target, offset, count);
    }
    return count;
  }
}
