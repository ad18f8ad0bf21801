package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Resolves the name of an existing relation that a statement changes, and authorizes that. */
record RelationFinder(DefinitionContext context) {
  /**
   * Returns null if the relation or its schema is absent and {@code ifExists} allows that.
   *
   * @param kind that which the statement names; null if it takes any
   * @param getRequirement returns what the role needs to change the relation; null for nothing
   */
  @Nullable CatalogRelation findRelation(
      RelationName name,
      @Nullable RelationKind kind,
      boolean ifExists,
      Function<CatalogRelation, @Nullable Requirement> getRequirement) {
    context.processor().getRights().checkSchemaUsage(name.schema());
    CatalogRelation relation = context.processor().getCatalog().findRelation(name);
    context
        .processor()
        .checkLoadTarget(
            name,
            relation == null ? name : relation.getFullName(),
            relation != null && relation.kind() == RelationKind.TABLE
                ? relation.getTableSchema()
                : null);
    if (relation == null) {
      if (ifExists) {
        context.database().checkMissingName(name.name());
        return null;
      }
      if (name.schema() != null) {
        context.getNamespace().checkSchema(name.schema());
      }
      throw SqlException.of(
          kind == RelationKind.INDEX ? SqlState.UNDEFINED_OBJECT : SqlState.UNDEFINED_TABLE,
          "%s \"%s\" does not exist",
          kind == null ? "relation" : kind.getSqlName(),
          name);
    }
    Requirement requirement = getRequirement.apply(relation);
    if (requirement != null) {
      context.checkRequirement(requirement);
    }
    if (kind != null && relation.kind() != kind) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is of kind %s, not %s",
          name,
          relation.kind().getSqlName(),
          kind.getSqlName());
    }
    checkUserSchema(relation.schema());
    return relation;
  }

  /** Like {@link #findRelation}, for a change that needs ownership. */
  @Nullable CatalogRelation findOwnedRelation(
      RelationName name, @Nullable RelationKind kind, boolean ifExists) {
    return findRelation(
        name, kind, ifExists, relation -> Requirement.ofOwnership(relation.getSecurable()));
  }

  /** Like {@link #findRelation}, for a table. */
  @Nullable TableSchema findTable(
      RelationName name, boolean ifExists, Function<Securable, Requirement> getRequirement) {
    CatalogRelation relation =
        findRelation(
            name,
            RelationKind.TABLE,
            ifExists,
            found -> getRequirement.apply(found.getSecurable()));
    return relation == null ? null : relation.getTableSchema();
  }

  TableSchema getTable(RelationName name, Function<Securable, Requirement> getRequirement) {
    return requireNonNull(findTable(name, false, getRequirement));
  }

  CatalogRelation getCommentedRelation(RelationName name, @Nullable RelationKind kind) {
    CatalogRelation relation = requireNonNull(findOwnedRelation(name, kind, false));
    checkPermanent(relation.schema(), "COMMENT");
    return relation;
  }

  static void checkPermanent(@Nullable String schemaName, String statementName) {
    if (Namespace.TEMPORARY_SCHEMA.equals(schemaName)) {
      throw SqlErrors.createUnsupportedError(statementName + " in the schema of temporary tables");
    }
  }

  static void checkUserSchema(String name) {
    if (Namespace.SYSTEM_SCHEMAS.contains(name)) {
      throw SqlException.of(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"%s\" is a system schema", name);
    }
  }
}
