package dev.skipline.formats;

import com.google.common.base.Strings;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What Arrow and pandas record in a Parquet file's metadata, because its schema cannot express it.
 *
 * @param durationUnits by column name; a duration is stored as a plain integer
 * @param localTimestampNames the timestamp columns without a zone, which INT96 does not show
 * @param periodNames the columns of pandas periods, which are stored as ordinals
 * @param rangeIndexNames the pandas indexes that are stored as a range instead of a column
 */
record ParquetAnnotations(
    Map<String, ValueOptions.Unit> durationUnits,
    Set<String> localTimestampNames,
    Set<String> periodNames,
    List<String> rangeIndexNames) {
  private static final int CONTINUATION_MARKER = -1;

  /** Bounds the memory of the parsed tree. pandas writes about 15 tokens per column. */
  private static final int MAX_JSON_TOKENS = 500_000;

  /** Python writes NaN and Infinity unquoted. */
  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxTokenCount(MAX_JSON_TOKENS).build())
              .build());

  static ParquetAnnotations parse(Map<String, String> metadata) {
    var annotations =
        new ParquetAnnotations(
            new HashMap<>(), new HashSet<>(), new HashSet<>(), new ArrayList<>());
    JsonNode pandas = JSON.readTree(metadata.getOrDefault("pandas", "{}"));
    for (JsonNode index : pandas.path("index_columns")) {
      if (index.path("name").isString()) {
        annotations.rangeIndexNames.add(index.path("name").asString());
      }
    }
    // Arrow keeps the description of pandas when it converts a column, so its own schema decides.
    String arrowSchema = metadata.get("ARROW:schema");
    if (arrowSchema != null) {
      annotations.addArrowFields(arrowSchema);
    } else {
      pandas.path("columns").forEach(annotations::addPandasColumn);
    }
    return annotations;
  }

  private void addPandasColumn(JsonNode column) {
    String name = column.path("field_name").asString(column.path("name").asString(""));
    if (column.path("numpy_type").asString("").startsWith("period[")) {
      periodNames.add(name);
    } else if (column.path("pandas_type").asString("").equals("datetime")) {
      localTimestampNames.add(name);
    }
  }

  private void addArrowFields(String encodedSchema) {
    // An IPC message: an optional continuation marker, an int32 length, and a FlatBuffer.
    ByteBuffer message =
        ByteBuffer.wrap(Base64.getMimeDecoder().decode(encodedSchema))
            .order(ByteOrder.LITTLE_ENDIAN);
    message.position(message.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(message).header(new Schema());
    for (int index = 0; index < schema.fieldsLength(); index++) {
      Field field = schema.fields(index);
      if (field.typeType() == Type.Duration) {
        durationUnits.put(
            field.name(), convertUnit(((Duration) field.type(new Duration())).unit()));
      } else if (field.typeType() == Type.Timestamp) {
        if (Strings.isNullOrEmpty(((Timestamp) field.type(new Timestamp())).timezone())) {
          localTimestampNames.add(field.name());
        }
      } else if (isPeriod(field)) {
        periodNames.add(field.name());
      }
    }
  }

  private static boolean isPeriod(Field field) {
    for (int index = 0; index < field.customMetadataLength(); index++) {
      KeyValue entry = field.customMetadata(index);
      if ("ARROW:extension:name".equals(entry.key()) && "pandas.period".equals(entry.value())) {
        return true;
      }
    }
    return false;
  }

  private static ValueOptions.Unit convertUnit(short unit) {
    return switch (unit) {
      case TimeUnit.SECOND -> ValueOptions.Unit.S;
      case TimeUnit.MILLISECOND -> ValueOptions.Unit.MS;
      case TimeUnit.MICROSECOND -> ValueOptions.Unit.US;
      case TimeUnit.NANOSECOND -> ValueOptions.Unit.NS;
      default -> throw new IllegalArgumentException("unknown Arrow time unit " + unit);
    };
  }
}
