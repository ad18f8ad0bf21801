package dev.skipline.core.schema;

import com.google.common.collect.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view, which every statement binds from its text.
 *
 * @param id from the range of table IDs; CREATE OR REPLACE keeps it
 * @param timeZone that in which the text's timestamp literals are read; null if it has none
 * @param columns with IDs from 1
 * @param renamesColumns whether {@code columns} may have other names than the outputs of the text
 * @param sources one for each name of a relation in the text
 */
public record View(
    long id,
    String queryText,
    @Nullable String timeZone,
    List<Column> columns,
    boolean renamesColumns,
    List<Source> sources) {
  /**
   * What a name in the text meant when the view was created.
   *
   * @param offset the position of the name in the text
   * @param schemaName the schema that the relation had, by which the text may qualify its columns
   * @param name the relation's current stored name, or its own name in a system schema
   * @param columns those that the text reads, under the names that they had. It sees no others, so
   *     a later column neither extends {@code *} nor hides another.
   * @param isReadByPosition whether {@code *} or a list of column aliases applies to it
   * @param columnNamesHash see {@link #hashColumnNames}
   */
  public record Source(
      int offset,
      String schemaName,
      String name,
      List<Column> columns,
      boolean isReadByPosition,
      int columnNamesHash) {
    public boolean isSystemRelation() {
      return Namespace.SYSTEM_SCHEMAS.contains(schemaName);
    }

    public boolean denotesRelation(String storedName) {
      return name.equals(storedName) && !isSystemRelation();
    }

    public Source withName(String newName) {
      return new Source(offset, schemaName, newName, columns, isReadByPosition, columnNamesHash);
    }
  }

  /** Returns a number that shows whether a relation has gained, lost or renamed columns. */
  public static int hashColumnNames(List<Column> columns) {
    return Lists.transform(columns, Column::name).hashCode();
  }

  public boolean readsRelation(String storedName) {
    return sources.stream().anyMatch(source -> source.denotesRelation(storedName));
  }

  public boolean readsColumn(String storedName, int columnId) {
    return sources.stream()
        .anyMatch(source ->
            source.denotesRelation(storedName)
                && Column.findById(source.columns, columnId) != null);
  }

  public View withId(long newId) {
    return new View(newId, queryText, timeZone, columns, renamesColumns, sources);
  }

  public View withRenamedColumns(List<Column> newColumns) {
    return new View(id, queryText, timeZone, newColumns, true, sources);
  }

  public View withSources(List<Source> newSources) {
    return new View(id, queryText, timeZone, columns, renamesColumns, newSources);
  }
}
