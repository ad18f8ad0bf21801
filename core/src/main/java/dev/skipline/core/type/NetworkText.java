package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text of inet and cidr values. The JDK's parser is not used: it turns IPv4-mapped addresses
 * into IPv4 ones, and reads {@code 10.1} as 10.0.0.1.
 */
public final class NetworkText {
  private static final int WORD_COUNT = 8;
  private static final int OCTET_COUNT = 4;

  private NetworkText() {}

  static NetworkAddress parseValue(DataType type, String text) {
    int slash = text.indexOf('/');
    String host = slash < 0 ? text : text.substring(0, slash);
    int prefixLength = slash < 0 ? 0 : parseNumber(text.substring(slash + 1), 10, 128);
    boolean isCidr = type.equals(DataType.CIDR);
    boolean isIpv6 = host.contains(":");
    byte[] address = isIpv6 ? parseIpv6(host) : parseOctets(host);
    if (address != null && slash < 0) {
      prefixLength = isIpv6 ? 128 : isCidr ? inferPrefixLength(address) : Integer.SIZE;
    }
    // Only the host bits of an IPv4 address may be omitted.
    if (address == null
        || prefixLength < 0
        || (!isIpv6 && prefixLength > Integer.SIZE)
        || (!isCidr && prefixLength / Byte.SIZE > address.length)) {
      byte[] bytes = text.getBytes(UTF_8);
      throw SqlException.of(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type %s: %s",
          type,
          AsciiText.quoteInput(bytes, 0, bytes.length));
    }
    NetworkAddress value = NetworkAddress.ofBytes(address, prefixLength);
    if (isCidr && !value.equals(value.getNetwork())) {
      throw SqlException.of(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid cidr value: \"%s\" has bits set to the right of the mask",
          text);
    }
    return value;
  }

  /**
   * A cidr without a prefix length has that of its address class, or of the octets that it gives.
   */
  private static int inferPrefixLength(byte[] octets) {
    int first = Byte.toUnsignedInt(octets[0]);
    if (first == 224 && octets.length == 1) {
      return 4;
    }
    int classLength =
        first >= 240 ? 32 : first >= 224 ? 8 : first >= 192 ? 24 : first >= 128 ? 16 : 8;
    return Math.max(classLength, Byte.SIZE * octets.length);
  }

  /** Returns -1 unless {@code digits} is a number of at most {@code max}. */
  private static int parseNumber(String digits, int radix, int max) {
    int value = digits.isEmpty() ? -1 : 0;
    for (int index = 0; index < digits.length() && value >= 0; index++) {
      int digit = digits.charAt(index) < 128 ? Character.digit(digits.charAt(index), radix) : -1;
      value = digit < 0 || radix * value + digit > max ? -1 : radix * value + digit;
    }
    return value;
  }

  /** Returns one to four octets, or null. */
  private static byte @Nullable [] parseOctets(String text) {
    String[] fields = text.split("\\.", -1);
    byte[] octets = new byte[fields.length];
    for (int index = 0; index < fields.length; index++) {
      int octet = parseNumber(fields[index], 10, 255);
      if (octet < 0 || index == OCTET_COUNT) {
        return null;
      }
      octets[index] = (byte) octet;
    }
    return octets;
  }

  private static byte @Nullable [] parseIpv6(String text) {
    int gap = text.indexOf("::");
    byte[] head = parseWords(gap < 0 ? text : text.substring(0, gap), gap < 0);
    byte[] tail = parseWords(gap < 0 ? "" : text.substring(gap + 2), true);
    byte[] address = new byte[Short.BYTES * WORD_COUNT];
    if (head == null
        || tail == null
        || (gap < 0
            ? head.length != address.length
            : head.length + tail.length >= address.length)) {
      return null;
    }
    System.arraycopy(head, 0, address, 0, head.length);
    System.arraycopy(tail, 0, address, address.length - tail.length, tail.length);
    return address;
  }

  /** Parses words between colons. At the end of an address, two may be written as four octets. */
  private static byte @Nullable [] parseWords(String text, boolean isAtEnd) {
    String[] fields = text.isEmpty() ? new String[0] : text.split(":", -1);
    ByteBuffer bytes = ByteBuffer.allocate(Short.BYTES * (fields.length + 1));
    for (int index = 0; index < fields.length; index++) {
      int word = fields[index].length() > 4 ? -1 : parseNumber(fields[index], 16, 0xffff);
      if (word >= 0) {
        bytes.putShort((short) word);
        continue;
      }
      byte[] octets = isAtEnd && index == fields.length - 1 ? parseOctets(fields[index]) : null;
      if (octets == null || octets.length != OCTET_COUNT) {
        return null;
      }
      bytes.put(octets);
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  /** Appends the prefix length if {@code showsLength}, or if it is not the longest. */
  public static String formatValue(NetworkAddress value, boolean showsLength) {
    return showsLength || value.prefixLength() < value.getBitCount()
        ? formatHost(value) + "/" + value.prefixLength()
        : formatHost(value);
  }

  public static String formatHost(NetworkAddress value) {
    if (!value.isIpv6()) {
      return formatOctets((int) (value.high() >>> Integer.SIZE));
    }
    ByteBuffer bytes = ByteBuffer.wrap(value.toBytes());
    List<String> words = new ArrayList<>();
    int gapStart = 0;
    int gapLength = 0;
    for (int index = 0, zeroCount = 0; index < WORD_COUNT; index++) {
      char word = bytes.getChar();
      words.add(Integer.toHexString(word));
      zeroCount = word == 0 ? zeroCount + 1 : 0;
      if (zeroCount > gapLength) {
        gapLength = zeroCount;
        gapStart = index + 1 - zeroCount;
      }
    }
    if (gapLength < 2) {
      return String.join(":", words);
    }
    if (gapStart == 0 && (gapLength == 6 || (gapLength == 5 && words.get(5).equals("ffff")))) {
      words.removeLast();
      words.set(6, formatOctets((int) value.low()));
    }
    return String.join(":", words.subList(0, gapStart))
        + "::"
        + String.join(":", words.subList(gapStart + gapLength, words.size()));
  }

  private static String formatOctets(int bits) {
    return (bits >>> 24)
        + "."
        + (bits >>> 16 & 0xff)
        + "."
        + (bits >>> 8 & 0xff)
        + "."
        + (bits & 0xff);
  }
}
