package dev.skipline.core.regex;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** Reads the characters, escapes and bracket expressions of a pattern. */
final class PatternReader {
  static final int END = -1;

  private final String pattern;
  private int position;

  PatternReader(String pattern) {
    this.pattern = pattern;
  }

  static SqlException createSyntaxError(String reason) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
  }

  static SqlException createUnsupportedError(String feature) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, feature + " in regular expressions are not supported");
  }

  /** Returns the UTF-16 unit {@code distance} ahead, or {@link #END}. */
  int peekUnit(int distance) {
    return position + distance < pattern.length() ? pattern.charAt(position + distance) : END;
  }

  int readCodePoint() {
    if (position == pattern.length()) {
      return END;
    }
    int codePoint = pattern.codePointAt(position);
    position += Character.charCount(codePoint);
    return codePoint;
  }

  boolean skipText(String expected) {
    boolean matches = pattern.startsWith(expected, position);
    position += matches ? expected.length() : 0;
    return matches;
  }

  /** Moves past the next {@code terminator}, or to the end. */
  void skipPast(char terminator) {
    int index = pattern.indexOf(terminator, position);
    position = index < 0 ? pattern.length() : index + 1;
  }

  /** Skips white space and {@code #} comments. */
  void skipSpace() {
    while (true) {
      int unit = peekUnit(0);
      if (unit == '#') {
        skipPast('\n');
      } else if (unit == ' ' || (unit >= '\t' && unit <= '\r')) {
        position++;
      } else {
        return;
      }
    }
  }

  /** Reads a brace that starts a repetition count. Any other brace is a literal. */
  boolean skipBoundStart(boolean ignoresSpace) {
    int start = position;
    if (skipText("{")) {
      if (ignoresSpace) {
        skipSpace();
      }
      if (isDigit(peekUnit(0))) {
        return true;
      }
    }
    position = start;
    return false;
  }

  static boolean isDigit(int unit) {
    return unit >= '0' && unit <= '9';
  }

  static boolean isLetter(int unit) {
    return (unit | 0x20) >= 'a' && (unit | 0x20) <= 'z';
  }

  /** Reads {@code \d}, {@code \s}, {@code \w} or a negation of them, if one is next. */
  @Nullable RangeSet<Integer> readClassEscape() {
    int letter = peekUnit(1);
    int index = "dswDSW".indexOf(letter);
    if (peekUnit(0) != '\\' || index < 0) {
      return null;
    }
    position += 2;
    RangeSet<Integer> set =
        requireNonNull(CharacterSets.findClass(new String[] {"digit", "space", "word"}[index % 3]));
    return index < 3 ? set : CharacterSets.createComplement(set);
  }

  /** Reads what follows a backslash as one character. {@code groupCount} tells back references. */
  int readCharacterEscape(int groupCount, boolean isInBrackets) {
    int escaped = readCodePoint();
    int index = "abBefnrtv".indexOf(escaped);
    if (index >= 0) {
      return "\7\b\\\33\f\n\r\t\13".charAt(index);
    }
    if (isDigit(escaped)) {
      position--;
      return readOctalEscape(groupCount, isInBrackets);
    }
    return switch (escaped) {
      case 'u' -> readNumber(16, 4, 4);
      case 'U' -> readNumber(16, 8, 8);
      case 'x' -> readNumber(16, 1, 255);
      case 'c' -> checkEscape(peekUnit(0) != END, readCodePoint() & 0x1f);
      default -> checkEscape(escaped != END && !isLetter(escaped), escaped);
    };
  }

  private int readOctalEscape(int groupCount, boolean isInBrackets) {
    int start = position;
    if (peekUnit(0) != '0') {
      int number = readNumber(10, 1, 255);
      if (position == start + 1 || number <= groupCount) {
        throw isInBrackets || number > groupCount
            ? createSyntaxError("invalid back reference number " + number)
            : createUnsupportedError("back references");
      }
      position = start;
    }
    int value = readNumber(8, 1, 3);
    if (value > 0xff) {
      position--;
      return value >> 3;
    }
    return value;
  }

  private int readNumber(int radix, int minDigitCount, int maxDigitCount) {
    int start = position;
    long value = 0;
    while (position - start < maxDigitCount
        && peekUnit(0) < 0x80
        && Character.digit(peekUnit(0), radix) >= 0) {
      value = Math.min(Integer.MAX_VALUE, value * radix + Character.digit(readCodePoint(), radix));
    }
    return checkEscape(position - start >= minDigitCount && value < Integer.MAX_VALUE, (int) value);
  }

  private static int checkEscape(boolean isValid, int value) {
    if (!isValid) {
      throw createSyntaxError("invalid escape sequence");
    }
    return value;
  }

  /** Reads the members of a bracket expression, after its {@code [} or {@code [^}. */
  RangeSet<Integer> readBracketMembers(int groupCount) {
    RangeSet<Integer> members = TreeRangeSet.create();
    for (boolean isFirst = true; isFirst || !skipText("]"); isFirst = false) {
      RangeSet<Integer> named = readNamedClass();
      if (named != null) {
        members.addAll(named);
        continue;
      }
      if (!isFirst && isRangeNext()) {
        throw createSyntaxError("invalid character range");
      }
      int first = readBracketCharacter(groupCount);
      int last = first;
      if (isRangeNext()) {
        position++;
        last = readNamedClass() == null ? readBracketCharacter(groupCount) : END;
        if (last < first) {
          throw createSyntaxError("invalid character range");
        }
      }
      members.addAll(CharacterSets.createRange(first, last));
    }
    return members;
  }

  private boolean isRangeNext() {
    return peekUnit(0) == '-' && peekUnit(1) != ']';
  }

  private @Nullable RangeSet<Integer> readNamedClass() {
    if (skipText("[=")) {
      int codePoint = readCollatingElement("=]");
      return CharacterSets.createRange(codePoint, codePoint);
    }
    if (!skipText("[:")) {
      return readClassEscape();
    }
    String name = readName(":]");
    RangeSet<Integer> set = CharacterSets.findClass(name);
    if (set == null) {
      throw createSyntaxError("invalid character class \"" + name + "\"");
    }
    return set;
  }

  private int readBracketCharacter(int groupCount) {
    if (skipText("[.")) {
      return readCollatingElement(".]");
    }
    int codePoint = readCodePoint();
    if (codePoint == END) {
      throw createSyntaxError("brackets [] not balanced");
    }
    return codePoint == '\\' ? readCharacterEscape(groupCount, true) : codePoint;
  }

  private int readCollatingElement(String terminator) {
    String name = readName(terminator);
    if (name.codePointCount(0, name.length()) != 1) {
      throw name.matches("[A-Za-z][-A-Za-z1-4]+")
          ? createUnsupportedError("named collating elements")
          : createSyntaxError("invalid collating element");
    }
    return name.codePointAt(0);
  }

  private String readName(String terminator) {
    int end = pattern.indexOf(terminator, position);
    if (end < 0) {
      throw createSyntaxError("brackets [] not balanced");
    }
    String name = pattern.substring(position, end);
    position = end + terminator.length();
    return name;
  }
}
