package dev.skipline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which entries make the {@link OptimisticRead} of the state before them fail. */
class OptimisticStateTest {
  private final TestCatalog catalog = new TestCatalog(3, 3);

  @BeforeEach
  void createTable() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
  }

  @Test
  void maintenanceKeepsStateCurrent() {
    CatalogState earlier = catalog.getState();
    catalog.addNodes(1, 3);
    catalog.submitCommand(new CatalogCommand.SetDraining(1, true));
    catalog.submitCommand(new CatalogCommand.AbortWrite(catalog.beginWrite()));
    assertThat(OptimisticRead.areEquivalent(earlier, catalog.getState())).isTrue();
  }

  @Test
  void everyDefinitionOutdatesState() {
    long tableId = catalog.getTable().schema().id();
    for (SchemaChange change :
        List.of(
            new SchemaChange.CreateUser(new User("analyst", 0, "verifier", Set.of())),
            new SchemaChange.DropUser("analyst"),
            new SchemaChange.CreateWorkloadGroup("reports"),
            new SchemaChange.CreateSchema("archive", false),
            new SchemaChange.AddColumn(tableId, "seconds", DataType.INTEGER, null),
            new SchemaChange.RenameColumn("calls", "seconds", "duration"),
            new SchemaChange.RenameRelation("calls", "records"),
            TestCatalog.createTable("towers"),
            new SchemaChange.DropTable(tableId))) {
      CatalogState earlier = catalog.getState();
      catalog.changeSchema(change);
      assertThat(OptimisticRead.areEquivalent(earlier, catalog.getState()))
          .as("%s", change)
          .isFalse();
    }
  }
}
