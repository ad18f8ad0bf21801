package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.ColumnListText;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Parses the option lists of COPY, EXPLAIN and tables, and the values of SET. */
final class OptionParser {
  private OptionParser() {}

  /** Parses {@code (name [=] [value], ...)}. A column list becomes a {@link ColumnListText}. */
  static Map<String, String> parseOptions(TokenStream tokens) {
    Map<String, String> options = new LinkedHashMap<>();
    tokens.expect("(");
    do {
      String name = tokens.readLabel();
      boolean hasValue = tokens.accept("=") || !(tokens.isAt(",") || tokens.isAt(")"));
      if (tokens.isAt("(")) {
        addOption(options, name, ColumnListText.formatNames(tokens.readOptionalColumnList()));
      } else {
        addOption(
            options, name, !hasValue ? "true" : tokens.accept("*") ? "*" : parseValue(tokens));
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return options;
  }

  /** Parses COPY options in parentheses or in the older form, as in {@code CSV HEADER}. */
  static Map<String, String> parseCopyOptions(TokenStream tokens) {
    tokens.accept("with");
    if (tokens.isAt("(")) {
      return parseOptions(tokens);
    }
    Map<String, String> options = new LinkedHashMap<>();
    while (true) {
      String word = tokens.peekSymbol(0);
      if (tokens.acceptAny("csv", "binary")) {
        addOption(options, "format", word);
      } else if (tokens.accept("header")) {
        addOption(options, word, "true");
      } else if (tokens.acceptAny("delimiter", "null", "quote", "escape", "encoding")) {
        tokens.accept("as");
        addOption(options, word, tokens.readString());
      } else {
        tokens.rejectKeywords("force", "freeze");
        return options;
      }
    }
  }

  /** Parses {@code name TO value} and its variants, after SET. */
  static SqlStatement.SetSetting parseAssignment(TokenStream tokens, boolean local) {
    boolean hasKeywordSyntax =
        tokens.isAt("time")
            || tokens.isAt("names")
            || tokens.isAt("schema")
            || (tokens.isAt("role") && !Set.of("=", "to").contains(tokens.peekSymbol(1)));
    String name = parseSettingName(tokens);
    if (!hasKeywordSyntax && !tokens.accept("to")) {
      tokens.expect("=");
    }
    boolean isDefault = tokens.accept("default") || (hasKeywordSyntax && tokens.accept("local"));
    String value =
        isDefault
            ? null
            : String.join(
                ", ",
                tokens.readList(() ->
                    name.equals("search_path") ? parseSchemaName(tokens) : parseValue(tokens)));
    return new SqlStatement.SetSetting(name, value, local, "SET");
  }

  /** Keeps the letter case of a quoted name. A string that is empty or a list stays as it is. */
  private static String parseSchemaName(TokenStream tokens) {
    boolean isString = tokens.isAt(Token.Kind.STRING);
    String name = parseValue(tokens);
    return isString && (name.isEmpty() || name.contains(",") || name.contains("\""))
        ? name
        : Identifiers.quoteIdentifier(name);
  }

  static String parseSettingName(TokenStream tokens) {
    if (tokens.accept("time", "zone")) {
      return "timezone";
    }
    if (tokens.accept("session", "authorization")) {
      return "session_authorization";
    }
    if (tokens.accept("names")) {
      return "client_encoding";
    }
    if (tokens.accept("schema")) {
      return "search_path";
    }
    if (tokens.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    return tokens.readRelationName().toString();
  }

  /** Parses a string, a word or a signed number. */
  static String parseValue(TokenStream tokens) {
    String sign = tokens.isAt("-") ? "-" : "";
    if (tokens.acceptAny("-", "+") && !tokens.isAt(Token.Kind.NUMBER)) {
      throw tokens.createSyntaxError();
    }
    return tokens.isAt(Token.Kind.NUMBER) || tokens.isAt(Token.Kind.STRING)
        ? sign + tokens.readToken().text()
        : tokens.readLabel();
  }

  private static void addOption(Map<String, String> options, String name, String value) {
    if (options.put(name, value) != null) {
      throw SqlException.of(SqlState.SYNTAX_ERROR, "option \"%s\" is given more than once", name);
    }
  }
}
