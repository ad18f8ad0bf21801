package dev.skipline.integration.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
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

  /** A number within these bounds. Leading zeros of the first give the width. */
  private static final Pattern RANGE = Pattern.compile("(-?\\d+)\\.\\.(-?\\d+)");

  private static final List<Production> PRODUCTIONS = parseGrammar("expressions.grammar");

  record Production(String symbol, String template, boolean mayFail, boolean isApproximate) {}

  private final List<Production> productions;
  private final RandomSource random;
  private final Function<ValueType, String> leafGenerator;

  /** Uses {@code leafGenerator} for a column or literal of a given type. */
  ExpressionGenerator(RandomSource random, Function<ValueType, String> leafGenerator) {
    this(random, leafGenerator, PRODUCTIONS);
  }

  /** Uses another grammar, which has no columns. */
  ExpressionGenerator(RandomSource random, String resourceName) {
    this(random, ValueType::getSymbol, parseGrammar(resourceName));
  }

  private ExpressionGenerator(
      RandomSource random,
      Function<ValueType, String> leafGenerator,
      List<Production> productions) {
    this.productions = productions;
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

  List<Production> listProductions(String symbol) {
    return productions.stream().filter(production -> production.symbol.equals(symbol)).toList();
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
    return "(" + sql + ")";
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
    Matcher range = RANGE.matcher(placeholder);
    if (range.matches()) {
      long number = random.drawLong(Long.parseLong(range.group(1)), Long.parseLong(range.group(2)));
      return Strings.padStart(
          Long.toString(number), range.group(1).startsWith("0") ? range.group(1).length() : 0, '0');
    }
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
        productions.stream()
            .filter(production -> production.symbol.equals(symbol) && !production.mayFail)
            .toList());
  }

  private static List<Production> parseGrammar(String resourceName) {
    List<Production> productions = new ArrayList<>();
    String symbol = "";
    for (String line : readResourceLines(resourceName, "#")) {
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
