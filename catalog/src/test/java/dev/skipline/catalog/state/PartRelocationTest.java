package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A running query finds the replicas that repair has given a part of its snapshot. */
class PartRelocationTest {
  private static final List<Integer> ORIGINAL_REPLICAS = List.of(1, 2, 3);
  private static final List<Integer> REPAIRED_REPLICAS = List.of(4, 2, 3);

  enum Change {
    NONE,
    DROP_LOAD,
    DROP_TABLE
  }

  @ParameterizedTest
  @EnumSource
  void findsTheRepairedReplicasOfLiveAndRetainedParts(Change change) {
    TestCatalog catalog = new TestCatalog(4, 3);
    catalog.changeSchema(TestCatalog.createTable("calls"));
    var schema = catalog.getTable().schema();
    long writeId = catalog.beginWrite();
    StoredFile file = new StoredFile(new FileId(writeId, 0), 100, 0, ORIGINAL_REPLICAS);
    Part part =
        TestCatalog.createPart(
            Projection.BASE_ID, TestCatalog.TODAY, 10, List.of(writeId), List.of(file));
    catalog.submitCommand(
        Commit.of(writeId, schema, List.of(), List.of(part)).withLoad("hour", "content"));

    switch (change) {
      case NONE -> {}
      case DROP_LOAD ->
          catalog.submitCommand(
              Commit.of(catalog.beginWrite(), schema, List.of(part), List.of())
                  .withRemovedLoads(List.of("hour")));
      case DROP_TABLE -> catalog.changeSchema(new SchemaChange.DropTable(schema.id()));
    }
    var repair =
        new ReplicaChange(
            schema.id(), PartReference.of(part), file.id(), ORIGINAL_REPLICAS, REPAIRED_REPLICAS);
    assertThat(
            catalog.submitCommand(
                new CatalogCommand.ChangeReplicas(catalog.getState().position(), List.of(repair))))
        .isOne();

    assertThat(catalog.getState().findCurrentPart(part).manifest().replicas())
        .isEqualTo(REPAIRED_REPLICAS);
  }
}
