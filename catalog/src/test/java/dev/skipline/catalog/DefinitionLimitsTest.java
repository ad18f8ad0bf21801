package dev.skipline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.type.DataType;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Large definitions must not make a snapshot too large for one message. */
class DefinitionLimitsTest {
  private static final String QUERY_TEXT = "x".repeat(500 << 10);

  private final TestCatalog catalog = new TestCatalog(3, 3);

  @BeforeEach
  void createTable() {
    changeSchema(TestCatalog.createTable("calls"));
  }

  @Test
  void refusesViewsUntilDefinitionsArePurged() {
    assertThatThrownBy(() -> IntStream.range(0, 300).forEach(this::createView))
        .hasMessageContaining("may take 128 MiB");
    assertThat(catalog.getTable().schema().projections()).hasSizeGreaterThan(250);

    changeSchema(new SchemaChange.DropTable(catalog.getTable().schema().id()));
    createTable();
    assertThatThrownBy(() -> createView(0)).hasMessageContaining("may take 128 MiB");
    changeSchema(
        new SchemaChange.PurgeRemoval(catalog.getState().retained().removals().firstKey()));
    createView(0);
  }

  @Test
  void removalsDoNotCopyViews() {
    createView(0);
    for (String loadId : List.of("first", "second", "third")) {
      catalog.submitCommand(
          createCommit()
              .withLoad(Commit.NewLoad.of(loadId, loadId, 1, List.of(loadId), List.of())));
      catalog.submitCommand(
          createCommit().withRemovedLoads(List.of(loadId)).withRetainedParts(List.of()));
    }
    assertThat(catalog.getState().retained().removals()).hasSize(3);
    assertThat(measureSnapshot()).isLessThan(2 * QUERY_TEXT.length());
  }

  @Test
  void removalsDoNotCopyColumnsOrIndexes() {
    long tableId = catalog.getTable().schema().id();
    for (int index = 0; index < 100; index++) {
      String name = index + "x".repeat(250);
      changeSchema(new SchemaChange.AddColumn(tableId, name, DataType.INTEGER));
      changeSchema(
          new SchemaChange.CreateProjection(
              tableId, new Projection.Index(0, name, false, List.of(1), List.of())));
    }
    int initialBytes = measureSnapshot();
    for (int index = 0; index < 50; index++) {
      catalog.submitCommand(createCommit().withLoad("load_" + index, "digest_" + index));
      catalog.submitCommand(createCommit().withRemovedLoads(List.of("load_" + index)));
    }
    assertThat(catalog.getState().retained().removals()).hasSize(50);
    assertThat(measureSnapshot() - initialBytes).isLessThan(50 * 2000);
  }

  @Test
  void removalsDoNotCopyTheHistoryOfALoadId() {
    int fileCount = 100;
    for (int version = 0; version < 100; version++) {
      catalog.submitCommand(
          createCommit()
              .withLoad(TestCatalog.createLoad("towers", "version_" + version, fileCount))
              .withRemovedLoads(version == 0 ? List.of() : List.of("towers")));
    }
    // Each version's entries of 32 bytes are in its removal and in the live record.
    assertThat(measureSnapshot()).isLessThan(100 * 3 * 32 * fileCount);

    catalog.submitCommand(
        createCommit()
            .withRemovedLoads(List.of("towers"))
            .withRestoredRemoval(catalog.getState().retained().removals().firstKey()));
    LoadRecord restored =
        catalog.getState().getLoads(catalog.getTable().schema().id()).get("towers");
    assertThat(restored.digest()).isEqualTo("version_0");
    assertThat(restored.supersededDigests()).hasSize(99);
    assertThat(restored.files().listSupersededEntries()).hasSize(99 * fileCount);
  }

  @Test
  void keepsTheFirstFileNamesThatFit() {
    Random random = new Random(1);
    List<String> names =
        Stream.generate(() -> new BigInteger(4000, random).toString(16))
            .limit(2000)
            .sorted()
            .toList();
    LoadOrigin origin = LoadOrigin.of(null, null, null, names);
    assertThat(origin.packedFileNames().length()).isLessThanOrEqualTo(256 << 10);
    assertThat(origin.fileCount()).isEqualTo(2000);
    assertThat(origin.listFileNames())
        .hasSizeGreaterThan(200)
        .isEqualTo(names.subList(0, origin.listFileNames().size()));

    List<String> usualNames = names.stream().map(name -> name.substring(0, 120)).toList();
    assertThat(LoadOrigin.of(null, null, null, usualNames).listFileNames()).isEqualTo(usualNames);
  }

  private int measureSnapshot() {
    return CatalogCodec.encodeRecord(CatalogSnapshot.of(catalog.getState())).length;
  }

  private Commit createCommit() {
    return Commit.of(catalog.beginWrite(), catalog.getTable().schema(), List.of(), List.of());
  }

  private void createView(int index) {
    changeSchema(
        new SchemaChange.CreateProjection(
            catalog.getTable().schema().id(),
            Projection.Rollup.create("view_" + index, List.of(), List.of(), QUERY_TEXT, "UTC")));
  }

  private void changeSchema(SchemaChange change) {
    DefinitionLimits.checkChange(catalog.getState(), change);
    catalog.changeSchema(change);
  }
}
