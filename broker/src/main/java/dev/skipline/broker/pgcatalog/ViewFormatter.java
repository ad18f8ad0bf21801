package dev.skipline.broker.pgcatalog;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.access.ViewDefinition;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.sql.ColumnNames;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.ViewText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Returns the text of a view so that it means the same on the session's search path. */
final class ViewFormatter {
  private ViewFormatter() {}

  /**
   * Returns null for other relations, and for a view whose text the user may not see, since it can
   * hold the secret of a mask.
   */
  static @Nullable String formatQuery(CatalogRelation relation, CatalogObjects catalog) {
    String query = null;
    if (relation.projection() instanceof Projection.Rollup rollup) {
      query = formatRollup(rollup, catalog.getBaseTable(relation), catalog);
    } else if (relation.view() != null && catalog.maySeeDefinition(relation)) {
      query = formatView(relation.view(), catalog);
    }
    // pg_dump removes the last character, which is a semicolon in PostgreSQL.
    return query == null ? null : query + ";";
  }

  private static String formatRollup(
      Projection.Rollup rollup, CatalogRelation table, CatalogObjects catalog) {
    Map<Integer, ViewText.Replacement> replacements = new HashMap<>();
    ViewText.parse(rollup.definition())
        .offsets()
        .forEach((name, offset) -> {
          if (!catalog.denotesRelation(name, table)) {
            replacements.put(offset, createReplacement(name, table));
          }
        });
    return ViewText.replaceNames(rollup.definition(), replacements);
  }

  private static String formatView(ViewDefinition view, CatalogObjects catalog) {
    boolean readsByPosition =
        ColumnNames.collectReadNames(SqlParser.parseQuery(view.queryText()))
            .contains(ColumnNames.ALL);
    Map<Integer, ViewText.Replacement> replacements = new HashMap<>();
    view.references()
        .forEach((text, reference) -> {
          RelationName name = SqlParser.parseRelationName(text);
          CatalogRelation source =
              requireNonNull(catalog.findStoredRelation(reference.storedName()));
          ViewText.Replacement replacement;
          if (readsByPosition && source.columns().get().size() != reference.columns().size()) {
            // The view does not see the columns that were added later.
            replacement =
                new ViewText.Replacement(
                    "(SELECT %s FROM %s)"
                        .formatted(formatNames(reference.columns()), source.getFullName().toSql()),
                    false);
          } else if (!catalog.denotesRelation(name, source)) {
            replacement = createReplacement(name, source);
          } else {
            return;
          }
          reference.offsets().forEach(offset -> replacements.put(offset, replacement));
        });
    String query = ViewText.replaceNames(view.queryText(), replacements);
    return view.renamesColumns()
        ? "SELECT * FROM (%s) AS renamed (%s)".formatted(query, formatNames(view.columns()))
        : query;
  }

  private static ViewText.Replacement createReplacement(RelationName name, CatalogRelation source) {
    return new ViewText.Replacement(
        source.getFullName().toSql(), source.name().equals(name.name()));
  }

  private static String formatNames(List<Column> columns) {
    return columns.stream()
        .map(column -> Identifiers.quoteIdentifier(column.name()))
        .collect(Collectors.joining(", "));
  }
}
