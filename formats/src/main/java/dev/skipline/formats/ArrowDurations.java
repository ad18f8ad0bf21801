package dev.skipline.formats;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;

/**
 * Finds the durations of a Parquet file that Arrow wrote. Parquet has no such type, so they are
 * plain integers whose unit only the Arrow schema in the file's metadata gives.
 */
final class ArrowDurations {
  private static final String SCHEMA_KEY = "ARROW:schema";
  private static final int CONTINUATION_MARKER = -1;

  private ArrowDurations() {}

  /** Returns the unit of each duration column by name, from the file's key-value metadata. */
  static Map<String, ValueOptions.Unit> findUnits(Map<String, String> metadata) {
    Map<String, ValueOptions.Unit> units = new HashMap<>();
    String encoded = metadata.get(SCHEMA_KEY);
    if (encoded == null) {
      return units;
    }
    // An IPC message: an optional continuation marker, an int32 length, and a FlatBuffer.
    ByteBuffer message =
        ByteBuffer.wrap(Base64.getMimeDecoder().decode(encoded)).order(ByteOrder.LITTLE_ENDIAN);
    message.position(message.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(message).header(new Schema());
    for (int index = 0; index < schema.fieldsLength(); index++) {
      Field field = schema.fields(index);
      if (field.typeType() == Type.Duration) {
        short unit = ((Duration) field.type(new Duration())).unit();
        units.put(field.name(), convertUnit(unit));
      }
    }
    return units;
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
