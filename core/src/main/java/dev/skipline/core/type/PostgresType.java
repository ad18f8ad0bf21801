package dev.skipline.core.type;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/** The PostgreSQL types that clients see, with their object IDs from {@code pg_type}. */
public enum PostgresType {
  BOOL(16, 1000, 1, DataType.BOOLEAN),
  INT2(21, 1005, 2, DataType.SMALLINT),
  INT4(23, 1007, 4, DataType.INTEGER),
  INT8(20, 1016, 8, DataType.BIGINT),
  NUMERIC(1700, 1231, -1, DataType.NUMERIC),
  FLOAT4(700, 1021, 4, DataType.REAL),
  FLOAT8(701, 1022, 8, DataType.DOUBLE),
  TEXT(25, 1009, -1, DataType.TEXT),
  VARCHAR(1043, 1015, -1, DataType.UNLIMITED_VARCHAR),
  BPCHAR(1042, 1014, -1, DataType.UNLIMITED_CHAR),
  NAME(19, 1003, 64, DataType.NAME),
  OID(26, 1028, 4, DataType.INTEGER),
  DATE(1082, 1182, 4, DataType.DATE),
  TIME(1083, 1183, 8, DataType.TIME),
  TIMESTAMP(1114, 1115, 8, DataType.TIMESTAMP),
  TIMESTAMPTZ(1184, 1185, 8, DataType.TIMESTAMPTZ),
  INTERVAL(1186, 1187, 16, DataType.INTERVAL),
  UUID(2950, 2951, 16, DataType.UUID),
  INET(869, 1041, -1, DataType.INET),
  CIDR(650, 651, -1, DataType.CIDR);

  private static final int INT2_VECTOR_OID = 22;
  private static final int UNKNOWN_OID = 705;

  private final int oid;
  private final int arrayOid;
  private final int length;

  @SuppressWarnings("ImmutableEnumChecker") // Every DataType is an immutable value.
  private final DataType dataType;

  PostgresType(int oid, int arrayOid, int length, DataType type) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.length = length;
    dataType = type;
  }

  public int getOid() {
    return oid;
  }

  /** Returns the OID under which values of {@code type} are sent. */
  public static int getOid(DataType type) {
    if (type.equals(DataType.INT2_VECTOR)) {
      return INT2_VECTOR_OID;
    }
    DataType elementType = type.elementType();
    if (DataType.OID.equals(elementType)) {
      return OID.arrayOid;
    }
    return elementType == null ? ofScalar(type).oid : ofScalar(elementType).arrayOid;
  }

  public int getArrayOid() {
    return arrayOid;
  }

  /** Returns {@code typlen}: the size in bytes, or -1 if it varies. */
  public int getLength() {
    return length;
  }

  public static int getLength(DataType type) {
    return type.kind() == TypeKind.ARRAY ? -1 : ofScalar(type).length;
  }

  /** Returns {@code atttypmod}, which encodes a precision and scale or a length limit. */
  public static int getModifier(DataType type) {
    if (type.kind().isNumeric() && type.precision() > 0) {
      return (type.precision() << 16 | type.scale()) + 4;
    }
    return type.precision() > 0 ? type.precision() + 4 : -1;
  }

  /** Returns the type of a parameter declared with {@code oid}, which is 0 if unspecified. */
  public static DataType toDataType(int oid) {
    if (oid == 0 || oid == UNKNOWN_OID) {
      return DataType.UNKNOWN;
    }
    for (PostgresType type : values()) {
      if (type.oid == oid) {
        return type.dataType;
      }
      if (type.arrayOid == oid) {
        return DataType.ofArray(type.dataType);
      }
    }
    throw SqlException.of(
        SqlState.FEATURE_NOT_SUPPORTED, "the type with OID %d is not supported", oid);
  }

  private static PostgresType ofScalar(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> BOOL;
      case SMALLINT -> INT2;
      case INTEGER -> INT4;
      case BIGINT -> INT8;
      case DECIMAL, WIDE_DECIMAL, NUMERIC -> NUMERIC;
      case REAL -> FLOAT4;
      case DOUBLE -> FLOAT8;
      case TEXT, UNKNOWN ->
          type.hasBlankPadding()
              ? BPCHAR
              : type.precision() > 0 || type.equals(DataType.UNLIMITED_VARCHAR) ? VARCHAR : TEXT;
      case DATE -> DATE;
      case TIME -> TIME;
      case TIMESTAMP -> TIMESTAMP;
      case TIMESTAMPTZ -> TIMESTAMPTZ;
      case INTERVAL -> INTERVAL;
      case UUID -> UUID;
      case INET -> type.equals(DataType.CIDR) ? CIDR : INET;
      case ARRAY ->
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported");
    };
  }
}
