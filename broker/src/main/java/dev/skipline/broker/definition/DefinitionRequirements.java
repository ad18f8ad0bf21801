package dev.skipline.broker.definition;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Lists what a role without ADMIN needs for a DDL statement, by PostgreSQL's rules. */
final class DefinitionRequirements {
  private final DefinitionContext context;
  private final Rights rights;
  private final List<Requirement> requirements = new ArrayList<>();

  DefinitionRequirements(DefinitionContext context) {
    this.context = context;
    rights = context.processor().getRights();
  }

  /**
   * Returns null if no grant allows the statement. An absent relation needs nothing; its task fails
   * or skips it.
   */
  @Nullable List<Requirement> listRequirements(SqlStatement.Definition definition) {
    switch (definition) {
      case SqlStatement.CreateTable create -> addCreation(create.name());
      // The catalog checks the owner of a view that is replaced.
      case SqlStatement.CreateView create -> addCreation(create.name());
      case SqlStatement.CreateIndex create ->
          addOwnership(create.table()).ifPresent(table -> addCreation(table.getFullName()));
      case SqlStatement.CreateMaterializedView create -> {
        addCreation(create.name());
        SqlParser.parseViewText(create.queryText())
            .references()
            .forEach(reference -> addOwnership(reference.name()));
      }
      case SqlStatement.CreateSchema _ -> addPrivilege(Securable.DATABASE, ObjectPrivilege.CREATE);
      case SqlStatement.RenameSchema rename -> {
        addSchemaOwnership(rename.name());
        addPrivilege(Securable.DATABASE, ObjectPrivilege.CREATE);
      }
      case SqlStatement.DropSchemas drop ->
          drop.names().stream()
              .filter(name -> !drop.ifExists() || context.getNamespace().hasSchema(name))
              .forEach(this::addSchemaOwnership);
      case SqlStatement.CommentOnSchema comment -> addSchemaOwnership(comment.name());
      case SqlStatement.CommentOnRelation comment -> addOwnership(comment.name());
      case SqlStatement.CommentOnColumn comment -> addOwnership(comment.relation());
      case SqlStatement.DropRelations drop ->
          drop.names().forEach(name -> findRelation(name).ifPresent(this::addDrop));
      case SqlStatement.Truncate(var names) ->
          names.forEach(name -> addPrivilege(name, ObjectPrivilege.TRUNCATE));
      case SqlStatement.AlterRelation alter ->
          addOwnership(alter.name())
              .ifPresent(relation -> {
                switch (alter.action()) {
                  case SqlStatement.RenameRelation _ -> addCreation(relation.getFullName());
                  case SqlStatement.SetSchema(String schemaName) ->
                      addCreation(new RelationName(schemaName, relation.name()));
                  case SqlStatement.RenameColumn _ -> {}
                }
              });
      case SqlStatement.AlterTable(RelationName name, _, SqlStatement.DropLoad _) ->
          addPrivilege(name, ObjectPrivilege.DELETE);
      case SqlStatement.AlterTable alter when changesDefinition(alter.action()) ->
          addOwnership(alter.table());
      // The catalog checks grant options, admin options and owners.
      case SqlStatement.ChangeAccess _ -> {}
      default -> {
        return null;
      }
    }
    return requirements;
  }

  private static boolean changesDefinition(SqlStatement.TableAction action) {
    return switch (action) {
      case SqlStatement.TableActions(var actions) ->
          actions.stream().allMatch(DefinitionRequirements::changesDefinition);
      case SqlStatement.AddColumn _,
          SqlStatement.AlterColumnType _,
          SqlStatement.DropColumn _,
          SqlStatement.SetOptions _ ->
          true;
      default -> false;
    };
  }

  private Optional<CatalogRelation> findRelation(RelationName name) {
    return Optional.ofNullable(new RelationFinder(context).findRelation(name, null, true));
  }

  private void addPrivilege(Securable object, ObjectPrivilege privilege) {
    requirements.add(Requirement.of(object, privilege));
  }

  private void addPrivilege(RelationName name, ObjectPrivilege privilege) {
    findRelation(name).ifPresent(relation -> addPrivilege(relation.getSecurable(), privilege));
  }

  @CanIgnoreReturnValue
  private Optional<CatalogRelation> addOwnership(RelationName name) {
    Optional<CatalogRelation> found = findRelation(name);
    found.ifPresent(relation -> requirements.add(Requirement.ofOwnership(relation.getSecurable())));
    return found;
  }

  private void addSchemaOwnership(String name) {
    context.getNamespace().checkSchema(name);
    requirements.add(Requirement.ofOwnership(Securable.ofSchema(name)));
  }

  /** The owner of a schema may drop any relation in it. */
  private void addDrop(CatalogRelation relation) {
    Securable schema = Securable.ofSchema(relation.schema());
    requirements.add(
        Requirement.ofOwnership(rights.isOwner(schema) ? schema : relation.getSecurable()));
  }

  private void addCreation(RelationName name) {
    String schemaName = new RelationCreator(context).chooseSchema(name);
    context.getNamespace().checkSchema(schemaName);
    if (schemaName.equals(RelationName.TEMPORARY_SCHEMA)) {
      addPrivilege(Securable.DATABASE, ObjectPrivilege.TEMPORARY);
    } else {
      addPrivilege(Securable.ofSchema(schemaName), ObjectPrivilege.CREATE);
    }
  }
}
