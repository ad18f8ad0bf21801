package dev.skipline.integration.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Expands {@code expressions.grammar} into random, well-typed SQL expressions. */
final class ExpressionGenerator {
  private static final Pattern INNERMOST_BRACES = Pattern.compile("\\{([^{}]*)}");
  private static final List<Production> PRODUCTIONS = parseGrammar();

  record Production(String symbol, String template, boolean mayFail, boolean isApproximate) {}

  private final RandomSource random;
  private final Function<ValueType, String> leafGenerator;

  /** Uses {@code leafGenerator} for a column or literal of a given type. */
  ExpressionGenerator(RandomSource random, Function<ValueType, String> leafGenerator) {
    this.random = random;
    this.leafGenerator = leafGenerator;
  }

  /** Returns the lines of a resource that are neither blank nor comments. */
  static List<String> readResourceLines(String name, String commentPrefix) {
    try {
      return Resources.readLines(Resources.getResource(ExpressionGenerator.class, name), UTF_8)
          .stream()
          .filter(line -> !line.isBlank() && !line.startsWith(commentPrefix))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<Production> listProductions(ValueType type) {
    return PRODUCTIONS.stream()
        .filter(production -> List.of("T", type.getSymbol()).contains(production.symbol))
        .toList();
  }

  /** Returns an expression that cannot fail, with at most {@code depth} nested productions. */
  String generateExpression(ValueType type, int depth) {
    if (depth == 0 || random.drawBoolean(0.25)) {
      return leafGenerator.apply(type);
    }
    String symbol = random.drawBoolean(0.2) ? "T" : type.getSymbol();
    return expandProduction(chooseProduction(symbol), type, depth - 1);
  }

  String expandProduction(Production production, ValueType type, int operandDepth) {
    boolean isGeneric = production.symbol.equals("T");
    ValueType variable = isGeneric ? type : random.chooseOne(List.of(ValueType.values()));
    String sql =
        expandTemplate(
            production.template.replace("{T}", "{" + variable.getSymbol() + "}"), operandDepth);
    // Skipline gives the branches of a conditional one scale, where PostgreSQL keeps each one's
    // own.
    return isGeneric && type == ValueType.NUMERIC ? "round(" + sql + ", 4)" : "(" + sql + ")";
  }

  String expandTemplate(String template, int depth) {
    String sql = template;
    for (Matcher matcher = INNERMOST_BRACES.matcher(sql); matcher.find(); matcher.reset(sql)) {
      sql =
          sql.substring(0, matcher.start())
              + expandPlaceholder(matcher.group(1), depth)
              + sql.substring(matcher.end());
    }
    return sql;
  }

  private String expandPlaceholder(String placeholder, int depth) {
    if (placeholder.contains(";")) {
      return random.chooseOne(placeholder.split(";", -1));
    }
    for (ValueType type : ValueType.values()) {
      if (type.getSymbol().equals(placeholder)) {
        return generateExpression(type, depth);
      }
    }
    return expandTemplate(chooseProduction(placeholder).template, depth);
  }

  private Production chooseProduction(String symbol) {
    return random.chooseOne(
        PRODUCTIONS.stream()
            .filter(production -> production.symbol.equals(symbol) && !production.mayFail)
            .toList());
  }

  private static List<Production> parseGrammar() {
    List<Production> productions = new ArrayList<>();
    String symbol = "";
    for (String line : readResourceLines("expressions.grammar", "#")) {
      boolean mayFail = line.startsWith("! ") || line.startsWith("~ ");
      if (line.startsWith("[")) {
        symbol = line.substring(1, line.length() - 1);
      } else {
        productions.add(
            new Production(
                symbol, mayFail ? line.substring(2) : line, mayFail, line.startsWith("~ ")));
      }
    }
    return productions;
  }
}
