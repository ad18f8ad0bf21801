package dev.skipline.core.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.regex.Regex;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.Utf8Text;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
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
  private static final byte ANY_CHARACTER = LiteralBitmap.ANY_BYTE;

  /** Trying a longer segment at every position of a large value can take seconds. */
  private static final int MAX_UNCHECKED_SEGMENT_BYTES = 16;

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
    return hasWildcard()
        ? TextDomain.ofPrefix(getPrefix())
        : TextDomain.ofStrings(List.of(getPrefix()));
  }

  /** Returns the bytes before the first wildcard. */
  public byte[] getPrefix() {
    return Arrays.copyOf(segments[0], literalLengths[0]);
  }

  public boolean hasWildcard() {
    return segments.length > 1 || !isDomainExact();
  }

  /** Whether the pattern matches every string of {@link #getDomain}. */
  public boolean isDomainExact() {
    return literalLengths[0] == Arrays.stream(segments).mapToInt(segment -> segment.length).sum();
  }

  /** Returns a regular expression that has a match in exactly the strings of this pattern. */
  public Regex toRegex() {
    ByteArrayOutputStream regex = new ByteArrayOutputStream();
    for (int index = 0; index < segments.length; index++) {
      boolean isLast = index == segments.length - 1;
      if (segments[index].length == 0 && segments.length > 1) {
        continue;
      }
      regex.writeBytes((index == 0 ? "^" : regex.size() > 0 ? ".*" : "").getBytes(UTF_8));
      for (byte value : segments[index]) {
        if (value >= 0 && !Character.isLetterOrDigit(value)) {
          regex.write('\\');
        }
        regex.write(value == ANY_CHARACTER ? '.' : value);
      }
      regex.writeBytes((isLast ? "$" : "").getBytes(UTF_8));
    }
    return new Regex(regex.toString(UTF_8), ignoresCase ? "i" : "");
  }

  Kernel createKernel() {
    Kernel byRow = TextKernels.testRows(this::matches);
    if (Arrays.stream(segments)
        .anyMatch(segment -> segment.length > LiteralBitmap.MAX_LITERAL_BYTES)) {
      return byRow;
    }
    boolean hasAnyCharacter =
        Arrays.stream(segments).anyMatch(segment -> Bytes.contains(segment, ANY_CHARACTER));
    return (arguments, rowCount) -> {
      TextVector text = (TextVector) arguments[0];
      int end = LiteralBitmap.findDenseEnd(text, rowCount);
      return end < 0 || (hasAnyCharacter && !TextKernels.isAscii(text))
          ? byRow.apply(arguments, rowCount)
          : matchBySegment(text, rowCount, end);
    };
  }

  /**
   * Moves each row's position over one segment after the other. A row that fails gets a position of
   * one past its end.
   */
  private LongVector matchBySegment(TextVector text, int rowCount, int bufferEnd) {
    int[] ends = text.ends();
    int[] positions = ScratchArrays.takeUninitializedInts(rowCount);
    System.arraycopy(text.starts(), 0, positions, 0, rowCount);
    for (int index = 0; index < segments.length; index++) {
      int length = segments[index].length;
      if (length == 0) {
        continue;
      }
      Cancellation.checkCurrent();
      LiteralBitmap matches =
          LiteralBitmap.markLiteral(text.bytes(), bufferEnd, segments[index], ignoresCase);
      if (index == 0) {
        skipPrefixes(matches, length, positions, ends, rowCount);
      } else if (index < segments.length - 1) {
        skipOccurrences(matches, length, positions, ends, rowCount);
      } else {
        checkSuffixes(matches, length, positions, ends, rowCount);
      }
    }
    long[] output = ScratchArrays.takeUninitializedLongs(rowCount);
    // Without a %, nothing may remain.
    int remainderMask = segments.length == 1 ? -1 : 0;
    for (int row = 0; row < rowCount; row++) {
      int remainder = ends[row] - positions[row];
      int isMatch = ~(remainder | (-remainder & remainderMask)) >>> 31;
      output[row] = isMatch;
    }
    return new LongVector(rowCount, output, text.nulls());
  }

  private static void skipPrefixes(
      LiteralBitmap matches, int length, int[] positions, int[] ends, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int failure = ends[row] + 1;
      int next = Math.min(failure, positions[row] + length);
      positions[row] = failure + ((next - failure) & -matches.getBit(positions[row]));
    }
  }

  private static void skipOccurrences(
      LiteralBitmap matches, int length, int[] positions, int[] ends, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      positions[row] =
          Math.min(ends[row] + 1, matches.findNext(positions[row], ends[row] - length) + length);
    }
  }

  private static void checkSuffixes(
      LiteralBitmap matches, int length, int[] positions, int[] ends, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int start = ends[row] - length;
      int hasRoom = ~(start - positions[row]) >>> 31;
      positions[row] = ends[row] + 1 - (matches.getBit(Math.max(0, start)) & hasRoom);
    }
  }

  public boolean matches(byte[] text, int start, int end) {
    int position = matchSegment(segments[0], text, start, end);
    if (segments.length == 1) {
      return position == end;
    }
    for (int i = 1; i < segments.length - 1 && position >= 0; i++) {
      position = findSegment(i, text, position, end);
    }
    byte[] suffix = segments[segments.length - 1];
    if (literalLengths[segments.length - 1] == suffix.length) {
      return position >= 0
          && end - position >= suffix.length
          && matchSegment(suffix, text, end - suffix.length, end) == end;
    }
    int suffixStart = end;
    for (int remaining = lastSegmentLength; remaining > 0 && position >= 0; ) {
      if (--suffixStart < position) {
        return false;
      }
      remaining -= Utf8Text.isContinuationByte(text[suffixStart]) ? 0 : 1;
    }
    return position >= 0 && matchSegment(suffix, text, suffixStart, end) == end;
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
    return LiteralBitmap.findEqualBytes(text, offset, (byte) 0x20, (byte) (expected | 0x20));
  }

  /** Returns the end of the match of {@code segment} at {@code start}, or -1. */
  private int matchSegment(byte[] segment, byte[] text, int start, int end) {
    if (segment.length > MAX_UNCHECKED_SEGMENT_BYTES) {
      Cancellation.checkCurrent();
    }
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
