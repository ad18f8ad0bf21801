package dev.skipline.formats;

import static com.google.common.base.Preconditions.checkArgument;

import dev.hardwood.internal.thrift.FileMetaDataReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ConvertedType;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.SchemaElement;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/** Decodes a Parquet footer with Hardwood, and refuses the damage that Hardwood tolerates. */
final class ParquetMetadataReader {
  // The Thrift field IDs of FileMetaData.
  private static final int SCHEMA_ID = 2;
  private static final int ROW_COUNT_ID = 3;
  private static final int ROW_GROUPS_ID = 4;

  // Those of SchemaElement, whose other fields are integers.
  private static final int NAME_ID = 4;
  private static final int LOGICAL_TYPE_ID = 10;

  // The type codes of Thrift's compact protocol.
  private static final byte INTEGER = 5;
  private static final byte BINARY = 8;
  private static final byte STRUCT = 12;

  private ParquetMetadataReader() {}

  /** May modify {@code footer}. Throws any runtime exception if it is damaged. */
  static FileMetaData readMetadata(byte[] footer) {
    ThriftCompactReader reader = openReader(footer, 0);
    Set<Integer> fieldIds = new HashSet<>();
    for (int header = reader.readFieldHeader();
        header != ThriftCompactReader.STOP_FIELD;
        header = reader.readFieldHeader()) {
      int fieldId = ThriftCompactReader.fieldId(header);
      int offset = reader.getBytesRead();
      fieldIds.add(fieldId);
      if (fieldId == SCHEMA_ID) {
        checkSchemaFields(footer, offset);
      } else if (fieldId == ROW_GROUPS_ID && footer[offset] == 0) {
        // fastparquet omits the element type of an empty list, which Hardwood requires.
        footer[offset] = STRUCT;
      }
      reader.skipField(ThriftCompactReader.fieldType(header));
    }
    // Hardwood takes their absence for an empty file.
    checkArgument(
        fieldIds.containsAll(Set.of(ROW_COUNT_ID, ROW_GROUPS_ID)),
        "num_rows or row_groups is missing");
    FileMetaData metadata = FileMetaDataReader.read(openReader(footer, 0));
    // The Apache writers derive one annotation from the other.
    if (String.valueOf(metadata.createdBy()).matches("parquet-(?:mr|cpp|rs).*")) {
      metadata.schema().forEach(ParquetMetadataReader::checkAnnotations);
    }
    return metadata;
  }

  private static ThriftCompactReader openReader(byte[] footer, int offset) {
    return new ThriftCompactReader(ByteBuffer.wrap(footer).position(offset).slice());
  }

  /** Hardwood skips a field of the wrong type, which can remove a column's annotations. */
  private static void checkSchemaFields(byte[] footer, int offset) {
    ThriftCompactReader list = openReader(footer, offset);
    for (int count = ThriftCompactReader.listSize(list.readListHeader()); count > 0; count--) {
      ThriftCompactReader element = openReader(footer, offset + list.getBytesRead());
      for (int header = element.readFieldHeader();
          header != ThriftCompactReader.STOP_FIELD;
          header = element.readFieldHeader()) {
        int fieldId = ThriftCompactReader.fieldId(header);
        byte type = ThriftCompactReader.fieldType(header);
        byte expectedType =
            switch (fieldId) {
              case NAME_ID -> BINARY;
              case LOGICAL_TYPE_ID -> STRUCT;
              default -> INTEGER;
            };
        checkArgument(
            fieldId > LOGICAL_TYPE_ID || type == expectedType,
            "schema field %s has the Thrift type %s",
            fieldId,
            type);
        element.skipField(type);
      }
      list.skipStruct();
    }
  }

  /** Throws if the logical type has another scale, unit or sign than the older converted type. */
  private static void checkAnnotations(SchemaElement element) {
    ConvertedType converted = element.convertedType();
    checkArgument(
        converted == null
            || switch (element.logicalType()) {
              case LogicalType.DecimalType type ->
                  element.scale() == null || element.scale() == type.scale();
              case LogicalType.TimestampType type -> converted.name().endsWith(type.unit().name());
              case LogicalType.TimeType type -> converted.name().endsWith(type.unit().name());
              case LogicalType.IntType type ->
                  converted.name().startsWith(type.isSigned() ? "INT" : "UINT");
              case null, default -> true;
            },
        "column %s has the conflicting types %s and %s",
        element.name(),
        element.logicalType(),
        converted);
  }
}
