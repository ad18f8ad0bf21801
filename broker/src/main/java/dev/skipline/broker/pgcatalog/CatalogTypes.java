package dev.skipline.broker.pgcatalog;

import com.google.common.base.Ascii;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.PostgresType;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.TypeName;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The names of types in the catalog. */
final class CatalogTypes {
  /**
   * PostgreSQL adds the size of a value's length header to the modifiers of strings and numbers.
   */
  private static final int MODIFIER_OFFSET = 4;

  private CatalogTypes() {}

  static String getTypeName(PostgresType type) {
    return Ascii.toLowerCase(type.name());
  }

  /** Returns the type whose OID or array OID is {@code oid}. */
  static @Nullable PostgresType findType(long oid) {
    if (oid == PostgresType.getOid(DataType.INT2_VECTOR)) {
      return PostgresType.INT2;
    }
    return Arrays.stream(PostgresType.values())
        .filter(type -> type.getOid() == oid || type.getArrayOid() == oid)
        .findFirst()
        .orElse(null);
  }

  /** Returns the OID of {@code type} itself, where values of it are sent under another. */
  static long resolveOid(TypeName type) {
    if (type.name().startsWith("reg") || type.name().equals("char")) {
      throw SqlErrors.createUnsupportedError("the OID of type " + type.name());
    }
    PostgresType alias =
        switch (type.name()) {
          case "name" -> PostgresType.NAME;
          case "oid" -> PostgresType.OID;
          case "varchar" -> PostgresType.VARCHAR;
          default -> null;
        };
    if (alias == null) {
      return PostgresType.getOid(type.type());
    }
    return type.type().elementType() == null ? alias.getOid() : alias.getArrayOid();
  }

  /** Returns the text form of a regtype, or null if no type has {@code oid}. */
  static @Nullable String findTypeName(long oid) {
    if (oid == PostgresType.getOid(DataType.INT2_VECTOR)) {
      return TypeName.INT2_VECTOR.name();
    }
    return findType(oid) == null ? null : formatType(oid, -1).replace("bpchar", "character");
  }

  /** Implements {@code format_type}. */
  static String formatType(long oid, long modifier) {
    PostgresType type = findType(oid);
    if (type == null) {
      return oid == 0 ? "-" : "???";
    }
    long parameters = modifier - MODIFIER_OFFSET;
    String name =
        switch (type) {
          case VARCHAR -> "character varying" + (parameters < 0 ? "" : "(" + parameters + ")");
          case NUMERIC ->
              "numeric"
                  + (parameters < 0
                      ? ""
                      : "(" + (parameters >> 16) + "," + (parameters & 0xffff) + ")");
          case TIME, TIMESTAMP, TIMESTAMPTZ ->
              PostgresType.toDataType(type.getOid())
                  .toString()
                  .replaceFirst(" ", modifier < 0 ? " " : "(" + modifier + ") ");
          case BPCHAR -> parameters < 0 ? getTypeName(type) : "character(" + parameters + ")";
          case NAME, OID -> getTypeName(type);
          default -> PostgresType.toDataType(type.getOid()).toString();
        };
    return type.getOid() == oid ? name : name + "[]";
  }
}
