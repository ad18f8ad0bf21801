package dev.skipline.broker.definition;

import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.broker.transaction.Transaction;
import dev.skipline.catalog.state.ResolvedNames;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.sql.RelationName;
import java.util.function.Function;

/** The naming and IF NOT EXISTS rules of relations. */
record RelationCreator(DefinitionContext context) {
  /** {@code binder} gets the name with its schema. */
  PendingDefinition prepareCreation(
      RelationName name, boolean ifNotExists, Function<RelationName, SchemaChange> binder) {
    RelationName resolved = resolveNewName(name);
    CatalogRelation existing = context.processor().getCatalog().findRelation(resolved);
    if (!ifNotExists) {
      if (existing != null) {
        throw SqlException.of(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
      }
      return context.prepareChange(binder.apply(resolved));
    }
    if (existing != null && (existing.projection() == null || existing.projection().ready())) {
      return PendingDefinition.NONE;
    }
    PendingDefinition change = context.prepareChange(binder.apply(resolved));
    return query -> createUnlessExists(resolved.getStoredName(), change, query);
  }

  /** Waits for another statement's build of {@code name}, whose failure drops the projection. */
  private void createUnlessExists(String name, PendingDefinition change, QueryContext query) {
    do {
      try {
        change.commitChange(query);
        return;
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.DUPLICATE_TABLE) {
          throw failure;
        }
      }
    } while (!context.database().awaitRelation(name, query));
  }

  /** Throws unless the role may give a relation {@code name}; returns the name in its schema. */
  RelationName resolveNewName(RelationName name) {
    String schemaName = chooseSchema(name);
    RelationName resolved = new RelationName(schemaName, name.name());
    if (resolved.isTemporary()) {
      context.checkRequirement(Requirement.of(Securable.DATABASE, ObjectPrivilege.TEMPORARY));
      Transaction.checkUpgraded(context.database(), "a temporary table");
      return resolved;
    }
    context.getNamespace().checkSchema(schemaName);
    context.checkRequirement(
        Requirement.of(Securable.ofSchema(schemaName), ObjectPrivilege.CREATE));
    RelationFinder.checkUserSchema(schemaName);
    if (name.name().startsWith("pg_")) {
      throw SqlException.of(
          SqlState.RESERVED_NAME, "relation name \"%s\" has the reserved prefix pg_", name.name());
    }
    if (!resolved.isStorable(context.getNamespace())) {
      throw SqlException.of(
          SqlState.RESERVED_NAME,
          "relation name \"%s\" begins with the name of a schema and a dot",
          name.name());
    }
    // An older catalog would put the relation into a schema that is created before its commit.
    if (schemaName.equals(RelationName.PUBLIC_SCHEMA)
        && name.name().contains(".")
        && context.processor().getSnapshot().getFeatureLevel() < ResolvedNames.FEATURE_LEVEL
        && !context.processor().getRights().isAdministrator()) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "relation name \"%s\" has a dot, which in schema public needs the ADMIN privilege until `skipline admin finalize-upgrade`",
          name.name());
    }
    return resolved;
  }

  /** Returns the schema of a new relation with {@code name}. */
  private String chooseSchema(RelationName name) {
    if (name.schema() != null) {
      return name.schema();
    }
    return context.processor().getSearchPath().schemas().stream()
        .filter(schema ->
            schema.equals(RelationName.TEMPORARY_SCHEMA)
                || context.getNamespace().hasPermanentSchema(schema))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
  }
}
