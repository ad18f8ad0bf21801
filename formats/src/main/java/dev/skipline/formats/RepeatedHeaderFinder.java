package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Recognizes a header among the data rows, which concatenating files leaves there. */
final class RepeatedHeaderFinder {
  /** What a row is. */
  enum RowKind {
    DATA,
    SAME_HEADER,
    OTHER_HEADER
  }

  private static final int ASCII_CASE_BIT = 0x20;
  private static final String BYTE_ORDER_MARK = "\ufeff";

  private final List<String> names;
  private final Set<String> nameSet;

  /** The first field that the header names. Its first byte and length rule out nearly all rows. */
  private final int probedField;

  /** For each first byte of a name, a bit per length modulo 64. */
  private final long[] lengthsByFirstByte = new long[256];

  /**
   * @param headerNames the fields of the input's header, of which at least one is not blank
   */
  RepeatedHeaderFinder(List<String> headerNames) {
    names = headerNames.stream().map(FieldLayout::normalizeName).toList();
    nameSet = Set.copyOf(names);
    probedField =
        IntStream.range(0, names.size())
            .filter(field -> !headerNames.get(field).isBlank())
            .findFirst()
            .orElseThrow();
    for (String name : headerNames) {
      for (String spelling : List.of(name, name.strip(), BYTE_ORDER_MARK + name)) {
        byte[] bytes = spelling.getBytes(UTF_8);
        if (bytes.length > 0) {
          lengthsByFirstByte[(bytes[0] & 0xff) | ASCII_CASE_BIT] |= 1L << bytes.length;
        }
      }
    }
  }

  /** Classifies the fields {@code [firstField, endField)} of {@code tokenizer}. */
  RowKind classifyRow(RecordTokenizer tokenizer, int firstField, int endField) {
    int field = firstField + probedField;
    if (field >= endField
        || tokenizer.isBlank(field)
        || (lengthsByFirstByte[tokenizer.getFirstByte(field) | ASCII_CASE_BIT]
                & (1L << tokenizer.getLength(field)))
            == 0
        || !nameSet.contains(readName(tokenizer, field))) {
      return RowKind.DATA;
    }
    int end = endField;
    while (tokenizer.isBlank(end - 1)) {
      end--;
    }
    List<String> fields =
        IntStream.range(firstField, end).mapToObj(index -> readName(tokenizer, index)).toList();
    if (fields.equals(names)) {
      // One value alone can equal a name by chance.
      return names.size() > 1 ? RowKind.SAME_HEADER : RowKind.OTHER_HEADER;
    }
    List<String> values = fields.stream().filter(value -> !value.isEmpty()).toList();
    long nameCount = values.stream().filter(nameSet::contains).distinct().count();
    return nameCount > 1 && 2 * nameCount > values.size() ? RowKind.OTHER_HEADER : RowKind.DATA;
  }

  private static String readName(RecordTokenizer tokenizer, int field) {
    return FieldLayout.normalizeName(tokenizer.getText(field).replace(BYTE_ORDER_MARK, ""));
  }
}
