package dev.skipline.server.client;

import java.io.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Prints an array with one object per row. Numbers keep all their digits. */
final class JsonPrinter implements ResultPrinter {
  private final List<ResultColumn> columns;
  private final List<String> keys;
  private final JsonGenerator json;

  JsonPrinter(Writer output, List<ResultColumn> columns) {
    this.columns = columns;
    keys = chooseUniqueKeys(columns);
    json = new JsonFactory().createGenerator(ObjectWriteContext.empty(), output);
    json.writeStartArray();
  }

  @Override
  public void printRow(byte[] @Nullable [] encodedValues) {
    List<@Nullable String> values = ResultPrinter.decodeValues(encodedValues);
    json.writeStartObject();
    for (int index = 0; index < values.size(); index++) {
      String value = values.get(index);
      ValueKind kind = columns.get(index).kind();
      json.writeName(keys.get(index));
      if (value == null) {
        json.writeNull();
      } else if (kind == ValueKind.BOOLEAN) {
        json.writeBoolean(value.equals("t"));
      } else if (kind == ValueKind.NUMBER && Character.isDigit(value.charAt(value.length() - 1))) {
        json.writeNumber(value);
      } else {
        // Also NaN and the infinities, for which JSON has no number.
        json.writeString(value);
      }
    }
    json.writeEndObject();
  }

  @Override
  public void finishResult() {
    json.writeEndArray().writeRaw('\n').flush();
  }

  /** Leaves the array unclosed. */
  @Override
  public void abortResult() {
    json.writeRaw('\n').flush();
  }

  private static List<String> chooseUniqueKeys(List<ResultColumn> columns) {
    Set<String> keys = new LinkedHashSet<>();
    for (ResultColumn column : columns) {
      String key = column.name();
      for (int suffix = 2; !keys.add(key); suffix++) {
        key = column.name() + "_" + suffix;
      }
    }
    return List.copyOf(keys);
  }
}
