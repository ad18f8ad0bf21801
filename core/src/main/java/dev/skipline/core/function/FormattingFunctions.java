package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getConstantText;
import static dev.skipline.core.function.Kernels.getZone;
import static dev.skipline.core.type.TypeKind.BIGINT;
import static dev.skipline.core.type.TypeKind.DATE;
import static dev.skipline.core.type.TypeKind.DOUBLE;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.INTERVAL;
import static dev.skipline.core.type.TypeKind.NUMERIC;
import static dev.skipline.core.type.TypeKind.REAL;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.type.TypeKind.TIMESTAMP;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.function.RowArguments.RowFunction;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;

/** The functions that format and parse with a template. */
final class FormattingFunctions {
  private FormattingFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    defineToChar(registry, TIMESTAMP)
        .asKernelFactory(call ->
            createTimestampFormatter(
                call,
                ZoneOffsets.UTC,
                row -> TemplateFormatter.ofLocalTime(row.getLong(0), 0, "")));
    defineToChar(registry, TIMESTAMPTZ)
        .withZone()
        .asKernelFactory(call -> {
          ZoneOffsets zone = getZone(call);
          return createTimestampFormatter(
              call, zone, row -> TemplateFormatter.ofInstant(row.getLong(0), zone));
        });
    defineToChar(registry, INTERVAL)
        .asRowFunctionFactory(
            call -> createFormatter(call, row -> TemplateFormatter.ofInterval(row.getInterval(0))));
    for (TypeKind kind : List.of(INTEGER, BIGINT, NUMERIC, REAL, DOUBLE)) {
      defineToChar(registry, kind).asRowFunctionFactory(call -> createNumberFormatter(call, kind));
    }
    registry
        .define("to_timestamp", TEXT, TEXT)
        .withConstants(1)
        .withZone()
        .withResult(TIMESTAMPTZ)
        .asRowFunctionFactory(call -> {
          ZoneOffsets zone = getZone(call);
          return createParser(call, fields -> fields.getInstant(zone));
        });
    registry
        .define("to_date", TEXT, TEXT)
        .withConstants(1)
        .withResult(DATE)
        .asRowFunctionFactory(call -> createParser(call, TemplateFields::getEpochDay));
  }

  private static FunctionRegistry.Builder defineToChar(FunctionRegistry registry, TypeKind kind) {
    return registry.define("to_char", kind, TEXT).withConstants(1).withResult(TEXT);
  }

  private static Kernel createTimestampFormatter(
      Call call, ZoneOffsets zone, Function<RowArguments, TemplateFormatter> formatterFactory) {
    Kernel printer =
        TimestampPrinter.compileTemplate(
            DateTimeTemplate.parseTemplate(getConstantText(call, 1)), zone);
    return printer != null
        ? printer
        : Kernels.mapRows(call.type(), createFormatter(call, formatterFactory));
  }

  /** An empty template gives NULL. */
  private static RowFunction createFormatter(
      Call call, Function<RowArguments, TemplateFormatter> formatterFactory) {
    String text = getConstantText(call, 1);
    DateTimeTemplate template = DateTimeTemplate.parseTemplate(text);
    return row -> text.isEmpty() ? null : formatterFactory.apply(row).formatTemplate(template);
  }

  private static RowFunction createNumberFormatter(Call call, TypeKind kind) {
    NumberTemplate template = NumberTemplate.parseTemplate(getConstantText(call, 1));
    return switch (kind) {
      case NUMERIC -> row -> template.formatNumeric(row.getNumeric(0));
      case REAL -> row -> template.formatFloatingPoint(row.getDouble(0), 6);
      case DOUBLE -> row -> template.formatFloatingPoint(row.getDouble(0), 15);
      default -> row -> template.formatNumeric(BigDecimal.valueOf(row.getLong(0)));
    };
  }

  private static RowFunction createParser(Call call, Function<TemplateFields, Long> resolver) {
    DateTimeTemplate template = DateTimeTemplate.parseTemplate(getConstantText(call, 1));
    return row -> resolver.apply(TemplateParser.parseInput(template, row.getString(0)));
  }
}
