package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;

/** Parses type names. */
final class TypeParser {
  private static final int MAX_REAL_PRECISION_BITS = 24;
  private static final int MAX_DOUBLE_PRECISION_BITS = 53;
  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_VARCHAR_LENGTH = 10 << 20;

  private TypeParser() {}

  static TypeName parseType(TokenStream tokens) {
    if (tokens.isAtIdentifier()
        && tokens.peekToken(0).text().equals(RelationName.CATALOG_SCHEMA)
        && tokens.peekSymbol(1).equals(".")) {
      tokens.readIdentifier();
      tokens.expect(".");
    }
    TypeName type = parseScalarType(tokens);
    return tokens.accept("[", "]")
        ? new TypeName(type.name(), DataType.ofArray(checkElementType(type)))
        : type;
  }

  private static DataType checkElementType(TypeName type) {
    if (type.type().hasBlankPadding()) {
      throw SqlErrors.createUnsupportedError("an array of character(n)");
    }

    if (type.fractionDigits() != TypeName.ALL_FRACTION_DIGITS) {
      throw SqlErrors.createUnsupportedError("a timestamp precision other than 6 in an array");
    }
    return type.type();
  }

  private static TypeName parseScalarType(TokenStream tokens) {
    boolean quoted = tokens.isAt(Token.Kind.QUOTED_IDENTIFIER);
    String name = tokens.readIdentifier();
    return switch (name) {
      case "boolean", "bool" -> new TypeName("bool", DataType.BOOLEAN);
      case "smallint", "int2" -> new TypeName("int2", DataType.SMALLINT);
      case "integer", "int", "int4" -> new TypeName("int4", DataType.INTEGER);
      case "bigint", "int8" -> new TypeName("int8", DataType.BIGINT);
      case "oid" -> new TypeName(name, DataType.OID);
      case "regproc" -> new TypeName(name, DataType.REGPROC);
      case "regclass", "regtype", "regnamespace" -> new TypeName(name, DataType.BIGINT);
      case "int2vector" -> TypeName.INT2_VECTOR;
      case "real", "float4" -> new TypeName("float4", DataType.REAL);
      case "float8" -> new TypeName("float8", DataType.DOUBLE);
      case "double" -> {
        tokens.expect("precision");
        yield new TypeName("float8", DataType.DOUBLE);
      }
      case "float" -> {
        int bits = parseModifier(tokens, "float precision", MAX_DOUBLE_PRECISION_BITS);
        yield bits > 0 && bits <= MAX_REAL_PRECISION_BITS
            ? new TypeName("float4", DataType.REAL)
            : new TypeName("float8", DataType.DOUBLE);
      }
      case "numeric", "decimal", "dec" -> new TypeName("numeric", parseNumeric(tokens));
      case "text", "name" -> new TypeName(name, DataType.TEXT);
      case "varchar" -> parseVarchar(tokens);
      case "character", "char" -> {
        if (quoted) {
          yield new TypeName(name, DataType.ofVarchar(1));
        }
        yield tokens.accept("varying")
            ? parseVarchar(tokens)
            : new TypeName(
                "bpchar",
                DataType.ofChar(
                    Math.max(1, parseModifier(tokens, "char length", MAX_VARCHAR_LENGTH))));
      }
      case "date" -> new TypeName(name, DataType.DATE);
      case "uuid" -> new TypeName(name, DataType.UUID);
      case "inet" -> new TypeName(name, DataType.INET);
      case "cidr" -> new TypeName(name, DataType.CIDR);
      case "interval" -> new TypeName(name, DataType.INTERVAL);
      case "time", "timestamp", "timestamptz" -> parseTimestamp(tokens, name);
      case "timetz",
          "bytea",
          "json",
          "jsonb",
          "money",
          "xml",
          "bit",
          "bpchar",
          "serial",
          "bigserial",
          "smallserial" ->
          throw SqlErrors.createUnsupportedError("type " + name);
      default ->
          throw SqlException.of(SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist", name);
    };
  }

  private static TypeName parseVarchar(TokenStream tokens) {
    return new TypeName(
        "varchar", DataType.ofVarchar(parseModifier(tokens, "varchar length", MAX_VARCHAR_LENGTH)));
  }

  private static TypeName parseTimestamp(TokenStream tokens, String name) {
    int fractionDigits = TypeName.ALL_FRACTION_DIGITS;
    if (tokens.accept("(")) {
      fractionDigits = readInRange(tokens, "timestamp precision", 0, fractionDigits);
      tokens.expect(")");
    }
    if (name.equals("timestamptz") || tokens.accept("with", "time", "zone")) {
      if (name.equals("time")) {
        throw SqlErrors.createUnsupportedError("type time with time zone");
      }
      return new TypeName("timestamptz", DataType.TIMESTAMPTZ, fractionDigits);
    }
    tokens.accept("without", "time", "zone");
    return new TypeName(
        name, name.equals("time") ? DataType.TIME : DataType.TIMESTAMP, fractionDigits);
  }

  /** A precision above that of DECIMAL gives a NUMERIC type that carries the modifiers. */
  private static DataType parseNumeric(TokenStream tokens) {
    if (!tokens.accept("(")) {
      return DataType.NUMERIC;
    }
    int precision = readInRange(tokens, "numeric precision", 1, MAX_NUMERIC_PRECISION);
    int scale = tokens.accept(",") ? readInRange(tokens, "numeric scale", 0, precision) : 0;
    tokens.expect(")");
    return precision <= DataType.MAX_DECIMAL_PRECISION
        ? DataType.ofDecimal(precision, scale)
        : new DataType(TypeKind.NUMERIC, precision, scale, null);
  }

  /** Returns the number in parentheses, or 0 if there is none. */
  private static int parseModifier(TokenStream tokens, String name, int max) {
    if (!tokens.accept("(")) {
      return 0;
    }
    int value = readInRange(tokens, name, 1, max);
    tokens.expect(")");
    return value;
  }

  private static int readInRange(TokenStream tokens, String name, int min, int max) {
    int value = tokens.readInteger();
    if (value < min || value > max) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s %d must be between %d and %d",
          name,
          value,
          min,
          max);
    }
    return value;
  }
}
