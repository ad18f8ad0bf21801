package dev.skipline.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The schemas in which unqualified names are sought, in order, after {@code pg_catalog}. */
public record SearchPath(List<String> schemas) {
  /** Parses the setting {@code search_path}. As in PostgreSQL, it may name absent schemas. */
  public static SearchPath parse(String text) {
    return new SearchPath(
        text.isBlank() || text.equals("\"\"")
            ? List.of()
            : SqlParser.parseNames(text.replaceAll("(?<!\")\\$user", "\"\\$user\""), ","));
  }

  /** Returns the path with {@code userName} for {@code $user}, and only the existing schemas. */
  public SearchPath resolveSchemas(String userName, Predicate<String> exists) {
    List<String> existing = new ArrayList<>(schemas.size());
    for (String entry : schemas) {
      String schema = entry.equals("$user") ? userName : entry;
      if (exists.test(schema)) {
        existing.add(schema);
      }
    }
    return new SearchPath(existing);
  }

  /** Returns the qualified names that {@code name} may denote, in order of precedence. */
  public List<RelationName> listCandidates(RelationName name) {
    if (name.schema() != null) {
      return List.of(name);
    }
    List<RelationName> candidates = new ArrayList<>(schemas.size() + 2);
    if (!schemas.contains(RelationName.TEMPORARY_SCHEMA)) {
      candidates.add(new RelationName(RelationName.TEMPORARY_SCHEMA, name.name()));
    }
    candidates.add(new RelationName(RelationName.CATALOG_SCHEMA, name.name()));
    schemas.forEach(schema -> candidates.add(new RelationName(schema, name.name())));
    return candidates;
  }
}
