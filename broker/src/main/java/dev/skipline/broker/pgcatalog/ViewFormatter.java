package dev.skipline.broker.pgcatalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.View;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.ViewText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Returns the query of a view so that it means the same now, on the session's search path. The text
 * stays as it was written, except for the relations whose names or columns have changed.
 */
final class ViewFormatter {
  private final CatalogObjects catalog;
  private final Map<Integer, ViewText.Replacement> replacements = new HashMap<>();

  /** By the start of a reference, the alias that tells it from another relation of its name. */
  private final Map<Integer, String> distinctAliases = new HashMap<>();

  /** It formats one relation. */
  ViewFormatter(CatalogObjects catalog) {
    this.catalog = catalog;
  }

  /** Returns null for other kinds of relations. pg_dump removes the final semicolon. */
  @Nullable String formatQuery(CatalogRelation relation) {
    if (relation.projection() instanceof Projection.Rollup rollup) {
      return formatRollup(rollup, catalog.getBaseTable(relation)) + ";";
    }
    return relation.view() == null ? null : formatView(relation.view(), relation.name()) + ";";
  }

  private String formatView(View view, String name) {
    ViewText text = SqlParser.parseViewText(view.queryText());
    Set<String> identifiers = text.collectIdentifiers();
    Map<Integer, ViewText.Reference> references =
        Maps.uniqueIndex(text.references(), ViewText.Reference::start);
    Map<Integer, String> schemaNames = new HashMap<>();
    view.sources().forEach(source -> schemaNames.put(source.offset(), source.schemaName()));
    for (View.Source source : view.sources()) {
      ViewText.Reference reference = requireNonNull(references.get(source.offset()));
      if (text.references().stream()
          .anyMatch(other ->
              reference.name().name().equals(requireNonNullElse(other.alias(), other.name().name()))
                  && !source.schemaName().equals(schemaNames.get(other.start())))) {
        distinctAliases.put(reference.start(), chooseAlias(identifiers));
      }
      CatalogRelation relation = catalog.getSource(source);
      RelationName originalName = new RelationName(source.schemaName(), reference.name().name());
      if (needsSubquery(source, relation, identifiers)) {
        addAlias(reference, formatSubquery(source, relation), reference.columnAliases());
      } else {
        replaceName(reference, originalName, relation, reference.columnAliases());
      }
    }
    String query = text.replaceReferences(replacements, schemaNames);
    return view.renamesColumns()
        ? "SELECT * FROM (%s) AS %s (%s)"
            .formatted(
                query,
                Identifiers.quoteIdentifier(name),
                ViewText.formatNames(Lists.transform(view.columns(), Column::name)))
        : query;
  }

  private String chooseAlias(Set<String> identifiers) {
    for (int number = 1; ; number++) {
      String alias = "source_" + number;
      if (!identifiers.contains(alias) && !distinctAliases.containsValue(alias)) {
        return alias;
      }
    }
  }

  /** Whether the text would miss a renamed column, or see one that it did not. */
  private static boolean needsSubquery(
      View.Source source, CatalogRelation relation, Set<String> identifiers) {
    List<Column> columns = relation.columns().get();
    Map<Integer, Column> readColumns = Maps.uniqueIndex(source.columns(), Column::id);
    return (relation.kind() == RelationKind.TABLE || relation.view() != null)
        && View.hashColumnNames(columns) != source.columnNamesHash()
        && columns.stream()
            .anyMatch(column -> {
              Column read = readColumns.get(column.id());
              return read != null
                  ? !read.name().equals(column.name())
                  : source.isReadByPosition() || identifiers.contains(column.name());
            });
  }

  private static String formatSubquery(View.Source source, CatalogRelation relation) {
    List<String> items = new ArrayList<>();
    for (Column column : source.columns()) {
      String name = requireNonNull(Column.findById(relation.columns().get(), column.id())).name();
      items.add(
          Identifiers.quoteIdentifier(name)
              + (name.equals(column.name())
                  ? ""
                  : " AS " + Identifiers.quoteIdentifier(column.name())));
    }
    return "(SELECT %s FROM %s)"
        .formatted(String.join(", ", items), relation.getFullName().formatSql());
  }

  /** A materialized view can read no subquery, so column aliases restore the names of its text. */
  private String formatRollup(Projection.Rollup rollup, CatalogRelation table) {
    ViewText text = SqlParser.parseViewText(rollup.definition());
    ViewText.Reference reference = text.references().getFirst();
    List<Column> columns = table.columns().get();
    List<Column> sourceColumns = requireNonNullElse(rollup.sourceColumns(), columns);
    Set<Integer> readIds = rollup.collectColumnIds();
    Map<Integer, String> readNames = new LinkedHashMap<>();
    for (int index = 0; index < sourceColumns.size(); index++) {
      Column column = sourceColumns.get(index);
      if (readIds.contains(column.id())) {
        readNames.put(column.id(), Iterables.get(reference.columnAliases(), index, column.name()));
      }
    }
    List<String> aliases = reference.columnAliases();
    if (View.hashColumnNames(columns) != View.hashColumnNames(sourceColumns)) {
      Set<String> identifiers = text.collectIdentifiers();
      List<String> names = new ArrayList<>();
      for (Column column : columns) {
        names.add(
            readNames.getOrDefault(
                column.id(),
                identifiers.contains(column.name()) ? "unused_" + column.id() : column.name()));
      }
      while (!names.isEmpty() && names.getLast().equals(columns.get(names.size() - 1).name())) {
        names.removeLast();
      }
      aliases = names;
    }
    String schemaName = requireNonNullElse(reference.name().schema(), RelationName.PUBLIC_SCHEMA);
    replaceName(reference, new RelationName(schemaName, reference.name().name()), table, aliases);
    String query = text.replaceReferences(replacements, Map.of(reference.start(), schemaName));
    // A star stands for the columns that the table had, all of which are keys.
    return readNames.size() == columns.size()
        ? query
        : ViewText.expandStars(query, List.copyOf(readNames.values()));
  }

  private void replaceName(
      ViewText.Reference reference,
      RelationName originalName,
      CatalogRelation relation,
      List<String> columnAliases) {
    String source = relation.getFullName().formatSql();
    if (!originalName.equals(relation.getFullName())
        || !columnAliases.equals(reference.columnAliases())) {
      addAlias(reference, source, columnAliases);
    } else if (!catalog.denotesRelation(reference.name(), relation)) {
      replacements.put(
          reference.start(), new ViewText.Replacement(source, reference.alias(), columnAliases));
    }
  }

  /** Replaces {@code reference} with {@code source}, under the name by which the text knows it. */
  private void addAlias(ViewText.Reference reference, String source, List<String> columnAliases) {
    String name = distinctAliases.getOrDefault(reference.start(), reference.name().name());
    replacements.put(
        reference.start(),
        new ViewText.Replacement(
            source, requireNonNullElse(reference.alias(), name), columnAliases));
  }
}
