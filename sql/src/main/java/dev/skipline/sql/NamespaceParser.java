package dev.skipline.sql;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses the statements about schemas, views, comments and the names of relations. */
final class NamespaceParser {
  private final TokenStream tokens;
  private final QueryParser queries;

  NamespaceParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  @Nullable RelationKind acceptRelationKind() {
    for (RelationKind kind : RelationKind.values()) {
      if (tokens.accept(kind.getSqlName().split(" ", 0))) {
        return kind;
      }
    }
    return null;
  }

  SqlStatement.DropBehavior parseDropBehavior() {
    if (tokens.accept("cascade")) {
      return SqlStatement.DropBehavior.CASCADE;
    }
    return tokens.accept("restrict")
        ? SqlStatement.DropBehavior.RESTRICT
        : SqlStatement.DropBehavior.DEFAULT;
  }

  boolean parseCascade() {
    return parseDropBehavior() == SqlStatement.DropBehavior.CASCADE;
  }

  SqlStatement parseCreateSchema() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    boolean hasName = !tokens.accept("authorization");
    String name = tokens.readIdentifier();
    RoleName owner =
        !hasName
            ? RoleName.of(name)
            : tokens.accept("authorization") ? new AccessParser(tokens).parseRoleName() : null;
    if (tokens.isAt(Token.Kind.WORD)) {
      throw tokens.createUnsupportedError("CREATE SCHEMA ... ");
    }
    return new SqlStatement.CreateSchema(name, ifNotExists, owner);
  }

  SqlStatement parseAlterSchema() {
    String name = tokens.readIdentifier();
    if (tokens.accept("owner", "to")) {
      return new SqlStatement.ChangeAccess(
          new AccessStatement.SetSchemaOwner(name, new AccessParser(tokens).parseRoleName()));
    }
    if (!tokens.accept("rename", "to")) {
      throw tokens.createUnsupportedError("ALTER SCHEMA ... ");
    }
    return new SqlStatement.RenameSchema(name, tokens.readIdentifier());
  }

  SqlStatement parseDropSchemas() {
    return new SqlStatement.DropSchemas(
        tokens.accept("if", "exists"), tokens.readList(tokens::readIdentifier), parseCascade());
  }

  SqlStatement parseCreateView(boolean replaces) {
    RelationName name = tokens.readRelationName();
    List<String> columnNames = tokens.readOptionalColumnList();
    String timeZone = parseViewOptions(RelationKind.VIEW);
    tokens.expect("as");
    Token first = tokens.peekToken(0);
    var _ = queries.parseQuery();
    if (tokens.isAt("with")) {
      throw SqlErrors.createUnsupportedError("WITH CHECK OPTION");
    }
    return new SqlStatement.CreateView(
        name, replaces, columnNames, timeZone, tokens.getTextFrom(first));
  }

  /** Parses an optional WITH, and returns the time zone. */
  @Nullable String parseViewOptions(RelationKind kind) {
    Map<String, String> options =
        tokens.accept("with") ? OptionParser.parseOptions(tokens) : Map.of();
    for (String option : options.keySet()) {
      // Every view is a security barrier.
      if (!option.equals("timezone")
          && !(kind == RelationKind.VIEW && option.equals("security_barrier"))) {
        throw SqlErrors.createUnsupportedError(kind.getSqlName() + " option " + option);
      }
    }
    return options.get("timezone");
  }

  /** Returns null, and consumes nothing, if another action follows. */
  SqlStatement.@Nullable RelationAction acceptRelationAction() {
    if (tokens.accept("set", "schema")) {
      return new SqlStatement.SetSchema(tokens.readIdentifier());
    }
    if (!tokens.accept("rename")) {
      return null;
    }
    if (tokens.accept("to")) {
      return new SqlStatement.RenameRelation(tokens.readIdentifier());
    }
    tokens.rejectKeywords("constraint");
    tokens.accept("column");
    String name = tokens.readIdentifier();
    tokens.expect("to");
    return new SqlStatement.RenameColumn(name, tokens.readIdentifier());
  }

  SqlStatement parseComment() {
    tokens.expect("on");
    if (tokens.accept("schema")) {
      return new SqlStatement.CommentOnSchema(tokens.readIdentifier(), parseCommentText());
    }
    if (tokens.accept("column")) {
      return parseColumnComment();
    }
    RelationKind kind = acceptRelationKind();
    if (kind == null) {
      throw tokens.createUnsupportedError("COMMENT ON ");
    }
    return new SqlStatement.CommentOnRelation(kind, tokens.readRelationName(), parseCommentText());
  }

  private SqlStatement parseColumnComment() {
    List<String> names = tokens.readList(tokens::readLabel, ".");
    if (names.size() < 2 || names.size() > 4) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "the column name must be qualified by its relation");
    }
    RelationName relation =
        SqlParser.parseRelationName(
            String.join(
                ".",
                Lists.transform(names.subList(0, names.size() - 1), Identifiers::quoteIdentifier)));
    return new SqlStatement.CommentOnColumn(relation, names.getLast(), parseCommentText());
  }

  /** As in PostgreSQL, an empty comment is none. */
  private @Nullable String parseCommentText() {
    tokens.expect("is");
    String text = tokens.accept("null") ? "" : tokens.readString();
    SqlLimits.checkCount(text.length(), SqlLimits.MAX_COMMENT_LENGTH, "characters in a comment");
    return text.isEmpty() ? null : text;
  }
}
