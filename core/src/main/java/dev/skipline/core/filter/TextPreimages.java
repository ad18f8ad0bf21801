package dev.skipline.core.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the operands for which a function has a given text result. */
public final class TextPreimages {
  /** The letters whose case is enumerated; each doubles the ranges of a domain. */
  private static final int MAX_VARIED_LETTERS = 4;

  private TextPreimages() {}

  /**
   * Returns exactly the values that a cast prints as one of {@code texts}; null for other calls.
   */
  static @Nullable Domain findPrintedValues(Call call, List<String> texts) {
    if (!call.function().equals("cast") || !call.type().equals(DataType.TEXT)) {
      return null;
    }
    DataType type = call.arguments().getFirst().type();
    if ((type.getRepresentation() != Representation.LONG
            && type.kind() != TypeKind.UUID
            && type.kind() != TypeKind.WIDE_DECIMAL)
        || type.kind() == TypeKind.BOOLEAN) {
      return null;
    }
    TextFormat format = new TextFormat(Monotonicity.findZone(call));
    List<Object> values = new ArrayList<>();
    for (String text : texts) {
      try {
        Object value = format.parseValue(type, text);
        if (format.formatValue(type, value).equals(text)) {
          values.add(value);
        }
      } catch (SqlException _) {
        // Every printed value parses, so no value is printed as this text.
      }
    }
    return Domain.ofValues(type, values);
  }

  /**
   * Returns a superset of the strings that equal {@code text}, or start with it if {@code
   * isPrefix}, when the case of ASCII letters is ignored.
   */
  static TextDomain findCaseVariants(byte[] text, boolean isPrefix) {
    List<byte[]> variants = new ArrayList<>(List.of(text));
    int length = 0;
    for (int letterCount = 0; length < text.length; length++) {
      if (isLetter(text[length])) {
        if (letterCount++ == MAX_VARIED_LETTERS) {
          break;
        }
        for (byte[] variant : List.copyOf(variants)) {
          byte[] flipped = variant.clone();
          flipped[length] ^= 0x20;
          variants.add(flipped);
        }
      }
    }
    if (length == text.length && !isPrefix) {
      return TextDomain.ofStrings(variants);
    }
    List<TextDomain> ranges = new ArrayList<>();
    for (byte[] variant : variants) {
      ranges.add(TextDomain.ofPrefix(Arrays.copyOf(variant, length)));
    }
    return (TextDomain) Domain.reduceDomains(ranges, Domain::union);
  }

  static TextDomain findCaseVariants(List<String> texts) {
    return (TextDomain)
        Domain.reduceDomains(
            texts.stream().map(text -> findCaseVariants(text.getBytes(UTF_8), false)).toList(),
            Domain::union);
  }

  private static boolean isLetter(byte character) {
    return (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
  }
}
