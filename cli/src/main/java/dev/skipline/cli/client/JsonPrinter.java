package dev.skipline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/** Prints an array with one object per row. Numbers keep all their digits. */
final class JsonPrinter implements ResultPrinter {
  private final List<ResultColumn> columns;
  private final List<SerializedString> keys;
  private final JsonGenerator json;

  JsonPrinter(OutputStream output, List<ResultColumn> columns) {
    this.columns = columns;
    keys = chooseUniqueKeys(columns);
    json = new JsonFactory().createGenerator(ObjectWriteContext.empty(), output);
    json.writeStartArray();
  }

  @Override
  public void printRow(byte[] @Nullable [] values) {
    json.writeStartObject();
    for (int index = 0; index < values.length; index++) {
      byte[] value = values[index];
      ValueKind kind = columns.get(index).kind();
      json.writeName(keys.get(index));
      if (value == null) {
        json.writeNull();
      } else if (kind == ValueKind.BOOLEAN) {
        json.writeBoolean(value[0] == 't');
      } else if (kind == ValueKind.NUMBER && Character.isDigit(value[value.length - 1])) {
        json.writeNumber(new String(value, UTF_8));
      } else {
        // Also NaN and the infinities, for which JSON has no number.
        json.writeUTF8String(value, 0, value.length);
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

  private static List<SerializedString> chooseUniqueKeys(List<ResultColumn> columns) {
    Set<String> keys = new LinkedHashSet<>();
    for (ResultColumn column : columns) {
      String key = column.name();
      for (int suffix = 2; !keys.add(key); suffix++) {
        key = column.name() + "_" + suffix;
      }
    }
    return keys.stream().map(SerializedString::new).toList();
  }
}
