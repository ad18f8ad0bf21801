package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectAccess;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.View;
import dev.skipline.core.type.DataType;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Applies changes that were bound on an earlier state, as those of concurrent statements are. */
class NamespaceChangeTest {
  private static final Column TOWER = new Column(2, "tower", DataType.INTEGER);

  private final TestCatalog catalog = new TestCatalog(3, 1);
  private long tableId;

  @BeforeEach
  void createTable() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    tableId = catalog.getTable().schema().id();
    catalog.changeSchema(new SchemaChange.AddColumn(tableId, TOWER.name(), TOWER.type()));
  }

  private static SchemaChange defineView(String name, String source) {
    var sources = List.of(new View.Source(0, "public", source, List.of(TOWER), false, 0));
    return new SchemaChange.DefineView(
        name, new View(0, "", null, List.of(TOWER), false, sources), true);
  }

  private static Projection.Rollup createRollup() {
    return Projection.Rollup.create("towers", List.of(TOWER.toReference()), List.of(), "", null)
        .recordSourceColumns(List.of(TOWER));
  }

  private void assertRefused(SqlState expectedState, SchemaChange change) {
    assertThatThrownBy(() -> catalog.changeSchema(change))
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.getState()).isEqualTo(expectedState));
  }

  @Test
  void refusesDefinitionsOfAChangedColumn() {
    catalog.changeSchema(new SchemaChange.WidenColumn(tableId, TOWER.id(), DataType.BIGINT, null));
    assertRefused(SqlState.SERIALIZATION_FAILURE, defineView("stale", "calls"));
    assertRefused(
        SqlState.SERIALIZATION_FAILURE, new SchemaChange.CreateProjection(tableId, createRollup()));
    catalog.changeSchema(new SchemaChange.DropColumn(tableId, TOWER.id(), false));
    assertRefused(
        SqlState.UNDEFINED_COLUMN,
        new SchemaChange.CreateProjection(
            tableId, new Projection.Index(0, "stale", false, List.of(TOWER.id()), List.of())));
  }

  @Test
  void refusesATableInADroppedSchema() {
    catalog.changeSchema(new SchemaChange.CreateSchema("raw", false));
    catalog.changeSchema(new SchemaChange.DropSchemas(List.of("raw"), false));
    assertRefused(SqlState.INVALID_SCHEMA_NAME, TestCatalog.createTable("raw.calls"));
  }

  @Test
  void schemaDoesNotCaptureAPublicNameWithADot() {
    catalog.changeSchema(TestCatalog.createTable("raw.calls"));
    assertRefused(SqlState.DUPLICATE_SCHEMA, new SchemaChange.CreateSchema("raw", false));
    catalog.changeSchema(
        new SchemaChange.DropTable(catalog.getState().tables().get("raw.calls").schema().id()));
    assertRefused(SqlState.DUPLICATE_SCHEMA, new SchemaChange.CreateSchema("raw", false));
  }

  @Test
  void refusesCyclesAndDeepNesting() {
    catalog.changeSchema(defineView("level_1", "calls"));
    for (int level = 2; level <= 50; level++) {
      catalog.changeSchema(defineView("level_" + level, "level_" + (level - 1)));
    }
    assertRefused(SqlState.STATEMENT_TOO_COMPLEX, defineView("level_51", "level_50"));
    assertRefused(SqlState.INVALID_OBJECT_DEFINITION, defineView("level_1", "level_3"));
    catalog.changeSchema(defineView("level_0", "calls"));
    assertRefused(SqlState.STATEMENT_TOO_COMPLEX, defineView("level_1", "level_0"));
  }

  @Test
  void replacedRollupKeepsItsViewsAndComments() {
    catalog.changeSchema(new SchemaChange.CreateProjection(tableId, createRollup()));
    catalog.changeSchema(defineView("busy", "towers"));
    catalog.changeSchema(
        new SchemaChange.CommentOnRelation("towers", Namespace.WHOLE_RELATION, "Load"));
    Projection rollup = catalog.getTable().schema().projections().getFirst();
    assertRefused(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        new SchemaChange.DropProjection(tableId, rollup.id()));

    catalog.changeSchema(
        SchemaChange.ChangeAll.replaceProjection(
            tableId, rollup, rollup, catalog.getState().namespace()));

    Namespace namespace = catalog.getState().namespace();
    Projection replacement = catalog.getTable().schema().projections().getFirst();
    assertThat(replacement.id()).isNotEqualTo(rollup.id());
    assertThat(namespace.views()).containsKey("busy");
    assertThat(namespace.getComments(Namespace.getCommentKey(replacement))).containsValue("Load");
  }

  @Test
  void replacedRollupKeepsItsOwnerAndGrants() {
    catalog.changeSchema(new SchemaChange.CreateUser(new User("ann", 1, "", Set.of())));
    catalog.changeSchema(new SchemaChange.CreateProjection(tableId, createRollup()));
    TableSchema table = catalog.getTable().schema();
    Projection rollup = table.projections().getFirst();
    var clause =
        new AccessChange.GrantClause(
            AccessChange.Action.GRANT,
            List.of(Permission.of(ObjectPrivilege.SELECT)),
            false,
            List.of(Grant.PUBLIC),
            false);
    catalog.changeSchema(
        new SchemaChange.ChangeAccess(
            new AccessChange.ChangeGrants(Securable.ofProjection(table, rollup), clause)));
    catalog.changeSchema(
        new SchemaChange.ChangeAccess(new AccessChange.SetOwner(Securable.ofTable(table), "ann")));

    catalog.changeSchema(
        SchemaChange.ChangeAll.replaceProjection(
            tableId, rollup, rollup, catalog.getState().namespace()));

    CatalogState decoded =
        CatalogCodec.decodeRecord(
                CatalogSnapshot.class,
                CatalogCodec.encodeRecord(CatalogSnapshot.of(catalog.getState())))
            .toState();
    assertThat(decoded.namespace()).isEqualTo(catalog.getState().namespace());
    ObjectAccess access =
        decoded
            .namespace()
            .access()
            .getAccess(
                Securable.ofProjection(
                    table, catalog.getTable().schema().projections().getFirst()));
    assertThat(access.owner()).isEqualTo("ann");
    assertThat(access.getGrants(Grant.PUBLIC)).extracting(Grant::grantor).containsExactly("ann");
  }

  @Test
  void changesOfProtocolVersion4StoreNoOwnerOrRoleAttribute() {
    User admin = new User("second", 1, "", Set.of(User.Privilege.ADMIN));
    catalog.changeSchema(new SchemaChange.CreateUser(admin));
    catalog.changeSchema(new SchemaChange.CreateUser(new User("dropped", 2, "", Set.of())));
    CatalogState state = catalog.getState();
    for (SchemaChange change :
        List.of(
            TestCatalog.createTable("later"),
            new SchemaChange.CreateProjection(tableId, createRollup()),
            new SchemaChange.DropUser("dropped"))) {
      state =
          TransactionRules.applyStep(
                  state,
                  new CatalogCommand.Authorized(
                      List.of(Authorization.of(admin, User.Privilege.ADMIN)),
                      new CatalogCommand.ChangeSchema(change)),
                  0)
              .state();
    }

    assertThat(CatalogSnapshot.of(state).namespace()).isNull();
    assertThat(
            new String(
                CatalogCodec.encodeRecord(CatalogSnapshot.of(state)), StandardCharsets.ISO_8859_1))
        .contains("second")
        .doesNotContain("attributes");
  }

  @Test
  void purgeReleasesADroppedColumnButNotItsId() {
    catalog.changeSchema(new SchemaChange.DropColumn(tableId, TOWER.id(), false));
    assertThat(catalog.getTable().schema().withRestorableColumns().columns()).contains(TOWER);

    catalog.changeSchema(
        new SchemaChange.PurgeRemoval(catalog.getState().retained().removals().firstKey()));
    catalog.changeSchema(new SchemaChange.AddColumn(tableId, TOWER.name(), TOWER.type()));

    assertThat(catalog.getTable().schema().withRestorableColumns().columns())
        .hasSize(2)
        .noneMatch(column -> column.id() == TOWER.id());
  }

  @Test
  void snapshotKeepsNamespaceAndColumnHistory() {
    catalog.changeSchema(new SchemaChange.CreateSchema("raw", false));
    catalog.changeSchema(defineView("raw.towers", "calls"));
    catalog.changeSchema(new SchemaChange.CommentOnRelation("calls", TOWER.id(), "First"));
    catalog.changeSchema(new SchemaChange.AddColumn(tableId, "codec", DataType.TEXT));
    catalog.changeSchema(new SchemaChange.DropColumn(tableId, 3, false));
    CatalogState state = catalog.getState();

    CatalogState decoded =
        CatalogCodec.decodeRecord(
                CatalogSnapshot.class, CatalogCodec.encodeRecord(CatalogSnapshot.of(state)))
            .toState();

    assertThat(decoded.namespace()).isEqualTo(state.namespace());
    assertThat(decoded.getTable(tableId).schema()).isEqualTo(state.getTable(tableId).schema());
  }
}
