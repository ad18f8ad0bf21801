package dev.skipline.core.function;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A date and time template of {@code to_char}, {@code to_timestamp} and {@code to_date}. */
record DateTimeTemplate(List<Token> tokens) {
  /** In upper or lower case, but not mixed. Each keyword precedes those that are its prefixes. */
  private static final String KEYWORDS =
      "HH24|HH12|HH|MI|SSSSS|SSSS|SS|MS|US|FF[1-6]|[AP]M|[AP]\\.M\\.|BC|AD|B\\.C\\.|A\\.D\\.|Y,YYY"
          + "|Y{1,4}|MONTH|MON|MM|DAY|DY|DDD|DD|D|IDDD|ID|IW|IY{0,3}|WW|W|CC|J|Q|RM|TZH|TZM|TZ|OF|FX";

  /** A prefix that no keyword follows is dropped. The suffix SP has no effect. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)(?<prefix>FM|fm|TM|tm)?+(?:(?<keyword>Month|Mon|Day|Dy|%s|%s)(?:(?<suffix>TH|th)|SP)?|(?:\\\\(?=\"))?(?<character>.)|\\z)"
              .formatted(KEYWORDS, Ascii.toLowerCase(KEYWORDS)));

  private static final int UNCHARGED_TOKEN_COUNT = 64;
  private static final int BYTES_PER_TOKEN = 160;

  static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

  /**
   * A keyword or one literal character.
   *
   * @param keyword in upper case; empty for a literal
   * @param text the token as written
   * @param prefix "FM" (no padding), "TM" (no padding of names) or empty
   * @param ordinalSuffix "th", "TH" or empty
   * @param isQuoted whether a literal is in double quotes
   */
  record Token(String keyword, String text, String prefix, String ordinalSuffix, boolean isQuoted) {
    boolean isLiteral() {
      return keyword.isEmpty();
    }

    boolean isFillMode() {
      return prefix.equals("FM");
    }

    boolean isFraction() {
      return keyword.equals("MS") || keyword.equals("US") || keyword.startsWith("FF");
    }

    /** Returns the number of digits, or 0 if the token is not numeric. */
    int getWidth() {
      return switch (keyword) {
        case "US" -> 6;
        case "SSSSS", "SSSS", "YYYY", "IYYY", "Y,YYY" -> 4;
        case "MS", "YYY", "IYY", "DDD", "IDDD" -> 3;
        case "HH24", "HH12", "HH", "MI", "SS", "TZM", "YY", "IY", "MM", "DD", "IW", "WW", "CC" -> 2;
        case "Y", "I", "D", "ID", "W", "J", "Q" -> 1;
        default -> keyword.startsWith("FF") ? keyword.charAt(2) - '0' : 0;
      };
    }

    SqlException createUnsupportedError() {
      return SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "template pattern \"%s\" is not supported by this function",
          text);
    }
  }

  static DateTimeTemplate parseTemplate(String template) {
    List<Token> tokens = new ArrayList<>();
    Matcher matcher = TOKEN.matcher(template);
    int position = 0;
    while (position < template.length()
        && matcher.region(position, template.length()).lookingAt()) {
      position = matcher.end();
      String keyword = matcher.group("keyword");
      String character = matcher.group("character");
      if (keyword != null) {
        addToken(
            tokens,
            new Token(
                Ascii.toUpperCase(keyword),
                keyword,
                Ascii.toUpperCase(requireNonNullElse(matcher.group("prefix"), "")),
                requireNonNullElse(matcher.group("suffix"), ""),
                false));
      } else if ("\"".equals(character) && !requireNonNull(matcher.group()).contains("\\")) {
        StringBuilder text = new StringBuilder();
        position = readQuotedText(template, position, text);
        text.codePoints()
            .forEach(
                point -> addToken(tokens, new Token("", Character.toString(point), "", "", true)));
      } else if (character != null) {
        addToken(tokens, new Token("", character, "", "", false));
      }
    }
    return new DateTimeTemplate(tokens);
  }

  private static void addToken(List<Token> tokens, Token token) {
    if (tokens.size() >= UNCHARGED_TOKEN_COUNT) {
      Cancellation.checkCurrent();
      TaskMemory.retainBytes(BYTES_PER_TOKEN);
    }
    tokens.add(token);
  }

  /**
   * Appends the text from {@code start} to the closing double quote, and returns the position after
   * that. A backslash escapes any character.
   */
  static int readQuotedText(String template, int start, StringBuilder output) {
    int position = start;
    while (position < template.length() && template.charAt(position) != '"') {
      if (template.charAt(position) == '\\' && position + 1 < template.length()) {
        position++;
      }
      output.append(template.charAt(position++));
    }
    return Math.min(position + 1, template.length());
  }

  /**
   * Returns the English ordinal suffix of {@code number}, in the letter case of {@code example}.
   */
  static String formatOrdinalSuffix(long number, String example) {
    int lastDigits = (int) Math.abs(number % 100);
    int index = lastDigits / 10 == 1 || lastDigits % 10 > 3 ? 0 : lastDigits % 10;
    String suffix = List.of("th", "st", "nd", "rd").get(index);
    return example.equals("TH") ? Ascii.toUpperCase(suffix) : suffix;
  }
}
