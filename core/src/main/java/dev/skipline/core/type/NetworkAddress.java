package dev.skipline.core.type;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An INET value. A vector holds its {@linkplain #encodeValue string}: 4 or 6, and in hexadecimal
 * the network, the prefix length and, unless that is the longest, the whole address. The byte order
 * of these strings is PostgreSQL's order, and the values within a network are a range of them.
 *
 * @param high the first 64 bits; an IPv4 address has its upper half
 */
public record NetworkAddress(boolean isIpv6, long high, long low, int prefixLength) {
  private static final HexFormat HEX = HexFormat.of();

  // The address families of the binary format.
  private static final int IPV4_FAMILY = 2;
  private static final int IPV6_FAMILY = 3;

  public int getBitCount() {
    return isIpv6 ? 2 * Long.SIZE : Integer.SIZE;
  }

  /** Returns the address with the first {@code prefixLength} bits set. */
  public NetworkAddress getNetmask() {
    return withBits(computeMask(prefixLength), computeMask(prefixLength - Long.SIZE))
        .withPrefixLength(getBitCount());
  }

  private static long computeMask(int bitCount) {
    return bitCount <= 0 ? 0 : -1L << Math.max(0, Long.SIZE - bitCount);
  }

  /** Returns this value with its host bits cleared. */
  public NetworkAddress getNetwork() {
    return withBits(high & computeMask(prefixLength), low & computeMask(prefixLength - Long.SIZE));
  }

  /** Returns this value with its host bits set. */
  public NetworkAddress getBroadcast() {
    return withBits(
        high | ~computeMask(prefixLength), low | ~computeMask(prefixLength - Long.SIZE));
  }

  /** Ignores the bits that the family lacks. */
  public NetworkAddress withBits(long newHigh, long newLow) {
    return isIpv6
        ? new NetworkAddress(true, newHigh, newLow, prefixLength)
        : new NetworkAddress(false, newHigh & computeMask(Integer.SIZE), 0, prefixLength);
  }

  public NetworkAddress withPrefixLength(int length) {
    return new NetworkAddress(isIpv6, high, low, length);
  }

  /** Whether the network of this value contains or equals that of {@code other}. */
  public boolean contains(NetworkAddress other) {
    return prefixLength <= other.prefixLength
        && getNetwork().equals(other.withPrefixLength(prefixLength).getNetwork());
  }

  /** Returns the address in network byte order. */
  public byte[] toBytes() {
    return Arrays.copyOf(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array(),
        getBitCount() / Byte.SIZE);
  }

  /** Returns the value with the 4 or 16 {@code bytes} of an address. */
  public static NetworkAddress ofBytes(byte[] bytes, int prefixLength) {
    ByteBuffer words = ByteBuffer.wrap(Arrays.copyOf(bytes, 2 * Long.BYTES));
    return new NetworkAddress(
        bytes.length > Integer.BYTES, words.getLong(), words.getLong(), prefixLength);
  }

  public String encodeValue() {
    return prefixLength == getBitCount() ? encodeNetwork() : encodeNetwork() + encodeBits();
  }

  /** Returns the prefix of the strings of all values with this network and prefix length. */
  public String encodeNetwork() {
    return (isIpv6 ? "6" : "4") + getNetwork().encodeBits() + HEX.toHexDigits((byte) prefixLength);
  }

  private String encodeBits() {
    return isIpv6
        ? HEX.toHexDigits(high) + HEX.toHexDigits(low)
        : HEX.toHexDigits((int) (high >>> Integer.SIZE));
  }

  public static NetworkAddress decodeValue(String value) {
    boolean isIpv6 = value.charAt(0) == '6';
    int lengthStart = 1 + (isIpv6 ? 32 : 8);
    int prefixLength = HexFormat.fromHexDigits(value, lengthStart, lengthStart + 2);
    int start = value.length() > lengthStart + 2 ? lengthStart + 2 : 1;
    return isIpv6
        ? new NetworkAddress(
            true,
            HexFormat.fromHexDigitsToLong(value, start, start + 16),
            HexFormat.fromHexDigitsToLong(value, start + 16, start + 32),
            prefixLength)
        : new NetworkAddress(
            false,
            HexFormat.fromHexDigitsToLong(value, start, start + 8) << Integer.SIZE,
            0,
            prefixLength);
  }

  /** Returns the family, prefix length, a flag for cidr, the address length and the address. */
  public byte[] toBinary(boolean isCidr) {
    byte[] address = toBytes();
    return ByteBuffer.allocate(4 + address.length)
        .put((byte) (isIpv6 ? IPV6_FAMILY : IPV4_FAMILY))
        .put((byte) prefixLength)
        .put((byte) (isCidr ? 1 : 0))
        .put((byte) address.length)
        .put(address)
        .array();
  }

  /** Reads the form of {@link #toBinary}; returns null if it is invalid. */
  static @Nullable NetworkAddress readBinary(ByteBuffer input, boolean isCidr) {
    int family = input.get();
    int prefixLength = Byte.toUnsignedInt(input.get());
    input.get();
    byte[] address = new byte[family == IPV6_FAMILY ? 16 : 4];
    if ((family != IPV4_FAMILY && family != IPV6_FAMILY)
        || input.get() != address.length
        || prefixLength > Byte.SIZE * address.length) {
      return null;
    }
    input.get(address);
    NetworkAddress value = ofBytes(address, prefixLength);
    return isCidr && !value.equals(value.getNetwork()) ? null : value;
  }
}
