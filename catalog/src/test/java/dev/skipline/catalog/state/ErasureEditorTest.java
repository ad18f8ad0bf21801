package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.schema.SchemaChange;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ErasureEditorTest {
  private final TestCatalog catalog = new TestCatalog(3, 1);

  @Test
  void refusesToRepeatALoadWhoseLostRowsThePredicateHasNotSeen() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    long tableId = catalog.getTable().schema().id();
    Commit load = createLoad();
    catalog.submitCommand(load);
    catalog.submitCommand(new CatalogCommand.MarkIncomplete(tableId, Set.of(load.writeId())));
    catalog.changeSchema(new SchemaChange.BeginErasure(tableId, catalog.getState().loadVersion()));
    assertThatThrownBy(() -> catalog.submitCommand(createLoad().withRemovedLoads(List.of("load"))))
        .hasMessageContaining("would bring back");
  }

  private Commit createLoad() {
    return Commit.of(catalog.beginWrite(), catalog.getTable().schema(), List.of(), List.of())
        .withLoad("load", "digest");
  }
}
