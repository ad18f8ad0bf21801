package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.marker.MarkerProtocol.MemberList;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.ResolvedNames;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.rpc.ProtocolVersion;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.CatalogAccess;
import dev.skipline.server.node.Role;
import dev.skipline.storage.part.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What archives hold since protocol version 6, and no statement writes or shows without a race or a
 * limit: rejected commands, a load with partial coverage, schema IDs and member lists.
 */
final class CompatibilityCommands {
  private static final String PARTIAL_LOAD_ID = "partial";

  /** The requests that fail with SERIALIZATION_FAILURE, each named by its violated precondition. */
  private static final List<String> PRECONDITIONS =
      List.of("snapshotVersion", "checkRows", "bindings", "droppedIds");

  private CompatibilityCommands() {}

  /** Each rejected command would change {@code schema} if a replay ignored its precondition. */
  static void writeCommands(TestCluster cluster, String schema) throws Exception {
    cluster.executeSql(
        "CREATE TABLE %1$s.guarded (id integer); CREATE VIEW %1$s.guarded_ids AS TABLE %1$s.guarded"
            .formatted(schema));
    CatalogAccess access = cluster.getLocalCluster().getCatalogAccess();
    try (RpcClient rpc = new RpcClient(access.readClusterSecret());
        CatalogClient catalog = new CatalogClient(rpc, access.listMembers())) {
      CatalogState before = readState(catalog);
      TableSchema table = getGuardedTable(before, schema);
      catalog.commitWrite(
          beginCommit(catalog, table)
              .withLoad(
                  Commit.NewLoad.of(
                          PARTIAL_LOAD_ID,
                          "0".repeat(64),
                          table.lastColumnId(),
                          List.of(),
                          List.of())
                      .withDuplicateCheck(
                          null,
                          LoadedFiles.of(List.of(), LoadedFiles.Coverage.PARTIAL, List.of(), null),
                          null)));

      Commit removal =
          beginCommit(catalog, table)
              .withRemovedLoads(List.of(PARTIAL_LOAD_ID))
              .withRowRevisions(before);
      submitRequest(catalog, schema + "/snapshotVersion", removal);
      catalog.submitCommand(new CatalogCommand.AbortWrite(removal.writeId()));

      SchemaChange comment = new SchemaChange.CommentOnSchema(schema, "rejected");
      submitRequest(
          catalog,
          schema + "/checkRows",
          new CatalogCommand.CommitTransaction(
              List.of(
                  new CatalogCommand.CheckRows(table.id(), before.loadVersion(), 0L, false),
                  new CatalogCommand.ChangeSchema(comment))));
      var binding = new ResolvedNames.Binding(ResolvedNames.Kind.SCHEMA, schema, null, table.id());
      submitRequest(
          catalog,
          schema + "/bindings",
          new CatalogCommand.ChangeSchema(comment, new ResolvedNames(List.of(binding), null)));
      submitRequest(
          catalog,
          schema + "/droppedIds",
          new CatalogCommand.ChangeSchema(
              new SchemaChange.DropSchemas(List.of(schema), true),
              new ResolvedNames(List.of(), Set.of(table.id()))));
      submitRequest(
          catalog,
          schema + "/refusal",
          new CatalogCommand.RefuseRequest(SqlState.PROGRAM_LIMIT_EXCEEDED, "archived refusal"));
      assertCommands(readState(catalog), schema);
    }
  }

  /** Submits what the leader does at the limit on load records. */
  static void expireLoadRecords(TestCluster cluster, String table, LocalDate lastDay)
      throws Exception {
    long tableId = Long.parseLong(cluster.queryRows("SELECT table_id('" + table + "')").getFirst());
    CatalogAccess access = cluster.getLocalCluster().getCatalogAccess();
    try (RpcClient rpc = new RpcClient(access.readClusterSecret());
        CatalogClient catalog = new CatalogClient(rpc, access.listMembers())) {
      catalog.submitCommand(
          new CatalogCommand.ChangeSchema(
              new SchemaChange.ExpireLoadRecords(tableId, (int) lastDay.toEpochDay())));
    }
  }

  static void assertCommands(TestCluster cluster) throws Exception {
    CatalogAccess access = cluster.getLocalCluster().getCatalogAccess();
    try (RpcClient rpc = new RpcClient(access.readClusterSecret());
        CatalogClient catalog = new CatalogClient(rpc, access.listMembers())) {
      CatalogState state = readState(catalog);
      CompatibilityLoadRecords.SCHEMAS.forEach(schema -> assertCommands(state, schema));
    }
  }

  private static void assertCommands(CatalogState state, String schema) {
    for (String precondition : PRECONDITIONS) {
      assertThat(state.findResult(schema + "/" + precondition))
          .hasFieldOrPropertyWithValue("errorState", SqlState.SERIALIZATION_FAILURE);
    }
    assertThat(state.findResult(schema + "/refusal"))
        .hasFieldOrPropertyWithValue("errorState", SqlState.PROGRAM_LIMIT_EXCEEDED)
        .hasFieldOrPropertyWithValue("errorMessage", "archived refusal");
    assertThat(state.namespace().schemaComments()).doesNotContainKey(schema);
    assertThat(state.namespace().findSchemaId(schema)).isPositive();
    assertThat(state.getLoads(getGuardedTable(state, schema).id()).get(PARTIAL_LOAD_ID))
        .hasFieldOrPropertyWithValue("removed", false)
        .hasFieldOrPropertyWithValue("coverage", LoadedFiles.Coverage.PARTIAL);
  }

  /** Call it before the nodes start. They only log an unreadable list, and soon get a newer one. */
  static void assertMemberListsAreReadable(TestCluster cluster) throws Exception {
    for (String nodeId : cluster.listNodeIds(Role.STORAGE)) {
      try (Stream<Path> files =
          Files.list(cluster.getDataDirectory(nodeId).resolve("member-list"))) {
        Path file = files.findFirst().orElseThrow();
        MemberList list = CatalogCodec.decodeRecord(MemberList.class, Files.readAllBytes(file));
        assertThat(file.getFileName().toString())
            .startsWith(list.head().epoch() + "_" + list.head().position() + "_");
        assertThat(list.memberSets().getLast())
            .containsExactlyInAnyOrderElementsOf(
                cluster.getLocalCluster().getCatalogAccess().listMembers());
      }
    }
  }

  private static TableSchema getGuardedTable(CatalogState state, String schema) {
    return state.tables().values().stream()
        .map(Table::schema)
        .filter(table -> state.namespace().getSchemaName(table.name()).equals(schema))
        .filter(table -> state.namespace().getLocalName(table.name()).equals("guarded"))
        .findFirst()
        .orElseThrow();
  }

  private static Commit beginCommit(CatalogClient catalog, TableSchema table) {
    long writeId = catalog.beginRenewedWrite(new CatalogCommand.BeginWrite(table.id()));
    return Commit.of(writeId, table, List.of(), List.of());
  }

  private static void submitRequest(
      CatalogClient catalog, String requestId, CatalogCommand command) {
    var _ =
        catalog.callLeader(
            CatalogProtocol.SUBMIT,
            new CatalogProtocol.SubmitRequest(requestId, command, ProtocolVersion.LATEST));
  }

  private static CatalogState readState(CatalogClient catalog) {
    try (CatalogLease lease = catalog.readState()) {
      return lease.getState();
    }
  }
}
