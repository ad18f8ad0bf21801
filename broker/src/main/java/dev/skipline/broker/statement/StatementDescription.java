package dev.skipline.broker.statement;

import dev.skipline.broker.pgcatalog.ColumnOrigin;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inputs and outputs of a statement.
 *
 * @param parameterTypes never UNKNOWN
 * @param columns null if the statement returns no rows
 */
public record StatementDescription(
    List<DataType> parameterTypes, @Nullable List<Column> columns, List<ColumnOrigin> origins) {}
