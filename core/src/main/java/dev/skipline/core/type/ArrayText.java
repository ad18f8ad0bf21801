package dev.skipline.core.type;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text format of one-dimensional arrays, such as <code>{1,"a b",NULL}</code>. */
final class ArrayText {
  private static final Pattern NEEDS_QUOTES = Pattern.compile("[{},\"\\\\\\s]|\\A(?i:null)?\\z");

  private static final int BYTES_PER_ELEMENT = 56;

  private ArrayText() {}

  static List<@Nullable Object> parseArray(String text, Function<String, Object> elementParser) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw AsciiText.createSyntaxError(TypeKind.ARRAY, text);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    int end = text.length() - 1;
    if (text.substring(1, end).isBlank()) {
      return elements;
    }
    StringBuilder element = new StringBuilder();
    int trimmedLength = 0;
    boolean inQuotes = false;
    boolean isLiteral = false;
    for (int position = 1; position <= end; position++) {
      char character = text.charAt(position);
      boolean endsElement = position == end || (character == ',' && !inQuotes);
      if (endsElement
          ? inQuotes || (trimmedLength == 0 && !isLiteral)
          : !inQuotes && (character == '{' || character == '}')) {
        throw AsciiText.createSyntaxError(TypeKind.ARRAY, text);
      }
      if (endsElement) {
        Cancellation.checkCurrent(elements.size());
        TaskMemory.chargeBuffer((long) BYTES_PER_ELEMENT * elements.size());
        String value = element.substring(0, trimmedLength);
        elements.add(
            !isLiteral && value.equalsIgnoreCase("null") ? null : elementParser.apply(value));
        element.setLength(0);
        trimmedLength = 0;
        isLiteral = false;
      } else if (character == '"') {
        inQuotes = !inQuotes;
        isLiteral = true;
      } else if (character == '\\' && position + 1 < end) {
        trimmedLength = element.append(text.charAt(++position)).length();
        isLiteral = true;
      } else if (inQuotes || !AsciiText.isSpace(character)) {
        trimmedLength = element.append(character).length();
      } else if (trimmedLength > 0) {
        element.append(character);
      }
    }
    return elements;
  }

  static String formatArray(List<?> elements, Function<Object, String> elementFormatter) {
    StringJoiner joiner = new StringJoiner(",", "{", "}");
    for (Object element : elements) {
      String text = element == null ? "NULL" : elementFormatter.apply(element);
      joiner.add(
          element != null && NEEDS_QUOTES.matcher(text).find()
              ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
              : text);
    }
    return joiner.toString();
  }
}
