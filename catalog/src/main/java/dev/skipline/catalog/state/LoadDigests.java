package dev.skipline.catalog.state;

import com.google.common.base.Splitter;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;

/**
 * The format of {@link LoadRecord#digest}: a 128-bit digest per shard, separated by commas. A
 * shard's digest is the sum of those of its inputs, so the total does not depend on which shard
 * sent which input.
 */
public final class LoadDigests {
  private static final String SEPARATOR = ",";
  private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(128);

  private LoadDigests() {}

  public static String joinShards(List<String> shardDigests) {
    return String.join(SEPARATOR, shardDigests);
  }

  public static List<String> splitShards(String loadDigest) {
    return Splitter.on(SEPARATOR).splitToList(loadDigest);
  }

  /** Returns the digest that the load would have with one shard. */
  public static String computeContentDigest(String loadDigest) {
    return loadDigest.contains(SEPARATOR) ? sumDigests(splitShards(loadDigest)) : loadDigest;
  }

  public static String sumDigests(List<String> digests) {
    BigInteger sum =
        digests.stream()
            .map(digest -> new BigInteger(digest, 16))
            .reduce(BigInteger.ZERO, BigInteger::add);
    return String.format(Locale.ROOT, "%032x", sum.mod(MODULUS));
  }
}
