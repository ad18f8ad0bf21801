package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.ProtocolVersion;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Applies commands to a state without any process, and builds the records that commits need. */
public final class TestCatalog {
  public static final User ADMINISTRATOR =
      new User("admin", 0, "verifier", Set.of(User.Privilege.ADMIN));
  public static final int TODAY = 20_000;

  private final List<CatalogEntry> entries = new ArrayList<>();
  private CatalogState state = CatalogState.EMPTY;

  public TestCatalog(int nodeCount, int zoneCount) {
    this(nodeCount, zoneCount, ProtocolVersion.SUPPORTED.latest());
  }

  public TestCatalog(int nodeCount, int zoneCount, int featureLevel) {
    submitCommand(new CatalogCommand.Initialize("cluster", ADMINISTRATOR, 3, featureLevel));
    addNodes(nodeCount, zoneCount);
  }

  public void addNodes(int nodeCount, int zoneCount) {
    for (int count = 0; count < nodeCount; count++) {
      int nodeId = state.nextNodeId();
      submitCommand(
          new CatalogCommand.RegisterNode(
              null, new NodeAddress("node.invalid", nodeId), "zone-" + nodeId % zoneCount));
    }
  }

  public CatalogState getState() {
    return state;
  }

  public List<CatalogEntry> getEntries() {
    return entries;
  }

  public long submitCommand(CatalogCommand command) {
    CatalogEntry entry =
        new CatalogEntry("request-" + entries.size(), TimeUnit.DAYS.toMillis(TODAY), command);
    entries.add(entry);
    state = state.applyEntry(entry);
    return state.findResult(entry.requestId()).getValueOrThrow();
  }

  public void changeSchema(SchemaChange change) {
    submitCommand(new CatalogCommand.ChangeSchema(change));
  }

  public Table getTable() {
    return state.tables().get("calls");
  }

  public long beginWrite() {
    return submitCommand(new CatalogCommand.BeginWrite(getTable().schema().id()));
  }

  public static SchemaChange.CreateTable createTable(String name) {
    return new SchemaChange.CreateTable(
        new TableSchema(
            0,
            name,
            0,
            List.of(new Column(1, "start_time", DataType.TIMESTAMP)),
            1,
            List.of(),
            List.of(),
            0));
  }

  /** Returns a load of {@code fileCount} files, whose entries depend on {@code digest}. */
  public static Commit.NewLoad createLoad(String loadId, String digest, int fileCount) {
    List<String> entries =
        IntStream.range(0, fileCount)
            .mapToObj(index -> "%08x%024x".formatted(digest.hashCode(), index))
            .toList();
    return Commit.NewLoad.of(loadId, digest, 1, List.of(digest), List.of())
        .withDuplicateCheck(null, LoadedFiles.of(entries, null, List.of()), null);
  }

  /** Returns a part whose manifest is the first of {@code files}. */
  public static Part createPart(
      int projectionId, int day, long rowCount, List<Long> loadNumbers, List<StoredFile> files) {
    return new Part(
        projectionId,
        day,
        0,
        0,
        rowCount,
        1,
        loadNumbers,
        files.getFirst(),
        List.copyOf(files.subList(1, files.size())));
  }
}
