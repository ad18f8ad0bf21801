package dev.skipline.core.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.Utf8Text;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A LIKE pattern with backslash as its escape, matched against UTF-8 bytes. The segments between
 * {@code %} signs are matched leftmost and never revisited, so a match takes at most the product of
 * the two lengths in steps.
 */
public final class LikePattern {
  /** Stands for {@code _} in a segment; it is no byte of UTF-8 text. */
  private static final byte ANY_CHARACTER = (byte) 0xFF;

  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;

  private final byte[][] segments;

  /** The bytes of each segment before its first {@code _}. */
  private final int[] literalLengths;

  private final boolean ignoresCase;
  private final int lastSegmentLength;

  /** With {@code ignoresCase}, ASCII letters match in either case. */
  public LikePattern(String pattern, boolean ignoresCase) {
    this.ignoresCase = ignoresCase;
    byte[] bytes = pattern.getBytes(UTF_8);
    List<byte[]> parsed = new ArrayList<>();
    ByteArrayOutputStream segment = new ByteArrayOutputStream();
    for (int i = 0; i < bytes.length; i++) {
      if (bytes[i] == '%') {
        parsed.add(segment.toByteArray());
        segment.reset();
      } else if (bytes[i] == '_') {
        segment.write(ANY_CHARACTER);
      } else if (bytes[i] == '\\' && ++i == bytes.length) {
        throw new SqlException(
            SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
      } else {
        segment.write(foldCase(bytes[i]));
      }
    }
    parsed.add(segment.toByteArray());
    segments = parsed.toArray(byte[][]::new);
    literalLengths = parsed.stream().mapToInt(LikePattern::countLiteralBytes).toArray();
    lastSegmentLength = Utf8Text.countCharacters(parsed.getLast(), 0, segment.size());
  }

  /** Rewrites a pattern that uses {@code escape}, or none if that is empty, to use backslash. */
  static String convertEscape(String pattern, String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw SqlException.of(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "escape string \"%s\" must be empty or one character",
          escape);
    }
    int escapeCodePoint = escape.isEmpty() ? -1 : escape.codePointAt(0);
    StringBuilder output = new StringBuilder();
    boolean isEscaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (!isEscaped && (codePoint == escapeCodePoint || codePoint == '\\')) {
        output.append('\\');
      }
      isEscaped = !isEscaped && codePoint == escapeCodePoint;
      if (!isEscaped) {
        output.appendCodePoint(codePoint);
      }
    }
    return output.toString();
  }

  /** Returns a superset of the strings that a case-sensitive pattern matches. */
  public TextDomain getDomain() {
    byte[] prefix = Arrays.copyOf(segments[0], literalLengths[0]);
    return segments.length == 1 && isDomainExact()
        ? TextDomain.ofStrings(List.of(prefix))
        : TextDomain.ofPrefix(prefix);
  }

  /** Whether the pattern matches every string of {@link #getDomain}. */
  public boolean isDomainExact() {
    return literalLengths[0] == Arrays.stream(segments).mapToInt(segment -> segment.length).sum();
  }

  /** Returns the longest bytes that every match of a case-sensitive pattern is known to contain. */
  public byte[] getLongestLiteral() {
    int index = Ints.indexOf(literalLengths, Ints.max(literalLengths));
    return Arrays.copyOf(segments[index], literalLengths[index]);
  }

  public boolean matches(byte[] text, int start, int end) {
    int position = matchSegment(segments[0], text, start, end);
    if (segments.length == 1) {
      return position == end;
    }
    for (int i = 1; i < segments.length - 1 && position >= 0; i++) {
      position = findSegment(i, text, position, end);
    }
    int suffixStart = end;
    for (int remaining = lastSegmentLength; remaining > 0 && position >= 0; ) {
      if (--suffixStart < position) {
        return false;
      }
      remaining -= Utf8Text.isContinuationByte(text[suffixStart]) ? 0 : 1;
    }
    return position >= 0
        && matchSegment(segments[segments.length - 1], text, suffixStart, end) == end;
  }

  private static int countLiteralBytes(byte[] segment) {
    int index = Bytes.indexOf(segment, ANY_CHARACTER);
    return index < 0 ? segment.length : index;
  }

  /** Returns the end of the leftmost match of segment {@code index}, or -1. */
  private int findSegment(int index, byte[] text, int start, int end) {
    byte[] segment = segments[index];
    if (segment.length == 0) {
      return start;
    }
    int lastStart = end - segment.length;
    int lastIndex = literalLengths[index] - 1;
    int position = start;
    // Tests the two ends of the segment's leading literal at a whole vector of positions at once.
    for (;
        lastIndex >= 0
            && position <= lastStart
            && position + lastIndex <= text.length - SPECIES.length();
        position += SPECIES.length()) {
      long candidates =
          findCandidates(text, position, segment[0])
              & findCandidates(text, position + lastIndex, segment[lastIndex])
              & (-1L >>> Math.max(0, 63 - (lastStart - position)));
      for (; candidates != 0; candidates &= candidates - 1) {
        int matchEnd =
            matchSegment(segment, text, position + Long.numberOfTrailingZeros(candidates), end);
        if (matchEnd >= 0) {
          return matchEnd;
        }
      }
    }
    for (; position <= lastStart; position++) {
      int matchEnd =
          Utf8Text.isContinuationByte(text[position])
              ? -1
              : matchSegment(segment, text, position, end);
      if (matchEnd >= 0) {
        return matchEnd;
      }
    }
    return -1;
  }

  /**
   * Returns a bit per byte from {@code offset} that equals {@code expected} except in the case bit.
   */
  private static long findCandidates(byte[] text, int offset, byte expected) {
    return ByteVector.fromArray(SPECIES, text, offset)
        .or((byte) 0x20)
        .eq((byte) (expected | 0x20))
        .toLong();
  }

  /** Returns the end of the match of {@code segment} at {@code start}, or -1. */
  private int matchSegment(byte[] segment, byte[] text, int start, int end) {
    int position = start;
    for (byte expected : segment) {
      if (position == end) {
        return -1;
      }
      if (expected == ANY_CHARACTER) {
        position = Utf8Text.skipCharacters(text, position, end, 1);
      } else if (foldCase(text[position++]) != expected) {
        return -1;
      }
    }
    return position;
  }

  private int foldCase(byte value) {
    return ignoresCase && value >= 'A' && value <= 'Z' ? value | 0x20 : value;
  }
}
