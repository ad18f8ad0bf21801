package dev.skipline.core.function;

import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import dev.skipline.core.function.DateTimeTemplate.Token;
import dev.skipline.core.type.DateTimeUnit;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code to_char} of timestamps for a template of plain clock fields, and of tokens that depend on
 * the date alone. Those are formatted once per day and batch, by {@link TemplateFormatter}.
 */
final class TimestampPrinter implements Kernel {
  private static final int MAX_TOKEN_COUNT = 64;
  private static final int CACHED_DAY_COUNT = 64;

  private enum ClockField {
    HH24,
    MI,
    SS,
    MS,
    US
  }

  /** The tokens before each of {@link #fields}, and those after the last. */
  private final List<DateTimeTemplate> dateParts = new ArrayList<>();

  private final List<ClockField> fields = new ArrayList<>();
  private final ZoneOffsets zone;

  private TimestampPrinter(ZoneOffsets zone) {
    this.zone = zone;
  }

  /** Returns null if {@code template} has other tokens, or none. */
  static @Nullable Kernel compileTemplate(DateTimeTemplate template, ZoneOffsets zone) {
    if (template.tokens().isEmpty() || template.tokens().size() > MAX_TOKEN_COUNT) {
      return null;
    }
    TimestampPrinter printer = new TimestampPrinter(zone);
    List<Token> dateTokens = new ArrayList<>();
    for (Token token : template.tokens()) {
      DateTimeUnit unit = TextResolution.findForToken(token);
      ClockField field = Enums.getIfPresent(ClockField.class, token.keyword()).orNull();
      if (unit != null && !unit.isShorterThanDay()) {
        dateTokens.add(token);
      } else if (field != null && token.prefix().isEmpty() && token.ordinalSuffix().isEmpty()) {
        printer.dateParts.add(new DateTimeTemplate(dateTokens));
        printer.fields.add(field);
        dateTokens = new ArrayList<>();
      } else {
        return null;
      }
    }
    printer.dateParts.add(new DateTimeTemplate(dateTokens));
    return printer;
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    long[] times = Kernels.getLongs(arguments[0]);
    long[] cachedDays = new long[CACHED_DAY_COUNT];
    byte[][][] cachedParts = new byte[CACHED_DAY_COUNT][][];
    return TextOutput.writeRows(
        rowCount,
        arguments[0].nulls(),
        (row, output) -> {
          long local = times[row] + zone.getOffset(times[row]);
          long day = Timestamps.toEpochDay(local);
          int slot = (int) day & (CACHED_DAY_COUNT - 1);
          if (cachedParts[slot] == null || cachedDays[slot] != day) {
            cachedDays[slot] = day;
            cachedParts[slot] = formatDateParts(local);
          }
          writeTime(cachedParts[slot], local - day * Timestamps.MICROS_PER_DAY, output);
        });
  }

  private byte[][] formatDateParts(long local) {
    TemplateFormatter formatter = TemplateFormatter.ofLocalTime(local, 0, "");
    byte[][] parts = new byte[dateParts.size()][];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = formatter.formatTemplate(dateParts.get(i)).getBytes(UTF_8);
    }
    return parts;
  }

  private void writeTime(byte[][] parts, long microOfDay, TextOutput output) {
    int seconds = (int) (microOfDay / MICROS_PER_SECOND);
    int micros = (int) (microOfDay % MICROS_PER_SECOND);
    for (int i = 0; i < parts.length; i++) {
      if (parts[i].length == 1) {
        output.appendByte(parts[i][0]);
      } else if (parts[i].length > 1) {
        output.appendBytes(parts[i], 0, parts[i].length);
      }
      if (i < fields.size()) {
        switch (fields.get(i)) {
          case HH24 -> output.appendDigits(seconds / 3600, 2);
          case MI -> output.appendDigits(seconds / 60 % 60, 2);
          case SS -> output.appendDigits(seconds % 60, 2);
          case MS -> output.appendDigits(micros / 1000, 3);
          case US -> output.appendDigits(micros, 6);
        }
      }
    }
  }
}
