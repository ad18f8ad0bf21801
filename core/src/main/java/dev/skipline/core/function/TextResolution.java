package dev.skipline.core.function;

import dev.skipline.core.type.DateTimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds a unit of local time within which the text form of a timestamp does not change. */
public final class TextResolution {
  private TextResolution() {}

  /** Returns the unit of a {@code to_char} template; null if it prints fractions or the zone. */
  public static @Nullable DateTimeUnit findForTemplate(String template) {
    DateTimeUnit shortest = DateTimeUnit.YEAR;
    for (DateTimeTemplate.Token token : DateTimeTemplate.parseTemplate(template).tokens()) {
      DateTimeUnit unit = findForToken(token);
      if (unit == null) {
        return null;
      }
      shortest = unit.compareTo(shortest) < 0 ? unit : shortest;
    }
    return shortest;
  }

  static @Nullable DateTimeUnit findForToken(DateTimeTemplate.Token token) {
    return switch (token.keyword()) {
      case "", "YYYY", "YYY", "YY", "Y" -> DateTimeUnit.YEAR;
      case "Q" -> DateTimeUnit.QUARTER;
      case "MM", "MON", "MONTH", "RM" -> DateTimeUnit.MONTH;
      case "DD", "DDD", "D", "DAY", "DY", "W", "WW", "J", "ID", "IDDD", "IW", "IYYY" ->
          DateTimeUnit.DAY;
      case "HH24", "HH12", "HH", "AM", "PM", "A.M.", "P.M." -> DateTimeUnit.HOUR;
      case "MI" -> DateTimeUnit.MINUTE;
      case "SS", "SSSS", "SSSSS" -> DateTimeUnit.SECOND;
      default -> null;
    };
  }

  /**
   * Returns the unit of the first {@code characterCount} characters of {@code YYYY-MM-DD HH:MI:SS},
   * or null for a longer prefix. A year of five digits only moves the fields further right.
   */
  public static @Nullable DateTimeUnit findForPrefix(long characterCount) {
    if (characterCount < 0 || characterCount > 19) {
      return null;
    }
    return characterCount <= 11
        ? DateTimeUnit.DAY
        : characterCount <= 14
            ? DateTimeUnit.HOUR
            : characterCount <= 17 ? DateTimeUnit.MINUTE : DateTimeUnit.SECOND;
  }
}
