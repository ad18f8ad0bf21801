package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getConstantText;
import static dev.skipline.core.function.Kernels.getZone;
import static dev.skipline.core.function.Kernels.getZoneId;
import static dev.skipline.core.type.TypeKind.DATE;
import static dev.skipline.core.type.TypeKind.NUMERIC;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.type.TypeKind.TIMESTAMP;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;

import dev.skipline.core.type.ZoneOffsets;
import java.time.ZoneId;

/** The functions that format and parse with a template. */
final class FormattingFunctions {
  private FormattingFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    registry
        .define("to_char", TIMESTAMP, TEXT)
        .withConstants(1)
        .withResult(TEXT)
        .asRowFunctionFactory(call -> {
          DateTimeTemplate template = new DateTimeTemplate(getConstantText(call, 1));
          return row -> template.formatTime(row.getLong(0), 0, null);
        });
    registry
        .define("to_char", TIMESTAMPTZ, TEXT)
        .withConstants(1)
        .withZone()
        .withResult(TEXT)
        .asRowFunctionFactory(call -> {
          DateTimeTemplate template = new DateTimeTemplate(getConstantText(call, 1));
          ZoneId zoneId = getZoneId(call);
          ZoneOffsets zone = ZoneOffsets.of(zoneId);
          return row ->
              template.formatTime(
                  zone.toLocal(row.getLong(0)), zone.getOffset(row.getLong(0)), zoneId);
        });
    registry
        .define("to_timestamp", TEXT, TEXT)
        .withConstants(1)
        .withZone()
        .withResult(TIMESTAMPTZ)
        .asRowFunctionFactory(call -> {
          DateTimeTemplate template = new DateTimeTemplate(getConstantText(call, 1));
          ZoneOffsets zone = getZone(call);
          return row -> new TemplateParser(template, row.getString(0)).getInstant(zone);
        });
    registry
        .define("to_date", TEXT, TEXT)
        .withConstants(1)
        .withResult(DATE)
        .asRowFunctionFactory(call -> {
          DateTimeTemplate template = new DateTimeTemplate(getConstantText(call, 1));
          return row -> new TemplateParser(template, row.getString(0)).getEpochDay();
        });
    registry
        .define("to_char", NUMERIC, TEXT)
        .withConstants(1)
        .withResult(TEXT)
        .asRowFunctionFactory(call -> {
          NumberTemplate template = NumberTemplate.parseTemplate(getConstantText(call, 1));
          return row -> template.formatNumber(row.getNumeric(0));
        });
  }
}
