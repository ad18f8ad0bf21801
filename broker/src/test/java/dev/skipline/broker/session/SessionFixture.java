package dev.skipline.broker.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.broker.querylog.QueryLogArchive;
import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.StatementResult;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A session on an {@link InMemoryDatabase} with a table of calls and a smaller one of towers. */
abstract class SessionFixture {
  @TempDir Path logDirectory;
  final InMemoryDatabase database = new InMemoryDatabase();

  /** The calls that the broker offers to other brokers, by name. */
  final Map<String, PeerCall<?, ?>> peerCalls = new HashMap<>();

  SessionManager manager;
  Session session;

  @BeforeEach
  void openSession() {
    manager = createManager(createSpillSpace(), logDirectory);
    session = manager.openSession(InMemoryDatabase.ADMIN, Map.of());
    runSql("CREATE TABLE calls (id int, tower int, seconds int, charge numeric(6, 2))");
    runSql("CREATE TABLE towers (tower int, region text)");
    runSql(
        "COPY calls FROM STDIN",
        IntStream.range(0, 1000)
            .mapToObj(id -> id + "," + id % 5 + "," + id % 7 + ",1.50")
            .collect(Collectors.joining("\n")));
    runSql("COPY towers FROM STDIN", "1,north\n2,north\n3,south");
    database.committedLoadIds.replaceAll(_ -> "fixture");
  }

  SessionManager createManager(SpillSpace spillSpace, Path directory) {
    return new SessionManager(
        database,
        new NoPeers(),
        new QueryWarmUp(logDirectory, Duration.ZERO),
        List.of(),
        spillSpace,
        new QueryLogArchive(directory, Duration.ofDays(1), 1 << 20));
  }

  SpillSpace createSpillSpace() {
    return SpillSpace.NONE;
  }

  @AfterEach
  void closeSession() {
    session.close();
    manager.close();
    assertThat(database.openResourceCount).as("open snapshots and loads").hasValue(0);
  }

  List<String> runSql(String sql) {
    return runSql(sql, "");
  }

  /** Runs a request as the protocol does. Returns the last statement's rows, or else its tag. */
  List<String> runSql(String sql, String copyInput) {
    try {
      List<String> lines = List.of();
      for (ParsedStatement statement : session.parseStatements(sql)) {
        try (StatementResult result = session.executeStatement(statement, List.of())) {
          lines = readResult(result, copyInput);
        }
      }
      session.commitImplicitTransaction();
      return lines;
    } catch (SqlException failure) {
      session.failTransaction();
      throw failure;
    }
  }

  void assertFails(String sql, SqlState expected) {
    assertThatThrownBy(() -> runSql(sql), "%.200s", sql)
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState()).as(failure::getMessage).isEqualTo(expected));
  }

  private List<String> readResult(StatementResult result, String copyInput) {
    return switch (result) {
      case StatementResult.BinaryCopyOut _ ->
          throw new UnsupportedOperationException("binary COPY needs the protocol layer");
      case StatementResult.Command(String tag) -> List.of(tag);
      case StatementResult.CopyIn copy ->
          List.of("COPY " + copy.loadInput(new ByteArrayInputStream(copyInput.getBytes(UTF_8))));
      case StatementResult.CopyOut copy -> {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        copy.writeRows(output);
        yield output.toString(UTF_8).lines().toList();
      }
      case StatementResult.Rows rows -> readRows(rows);
    };
  }

  private List<String> readRows(StatementResult.Rows rows) {
    TextFormat format = new TextFormat(session.getTimeZone());
    List<String> lines = new ArrayList<>();
    for (Batch batch = rows.cursor().readBatch();
        batch != null;
        batch = rows.cursor().readBatch()) {
      for (int row = 0; row < batch.rowCount(); row++) {
        StringJoiner line = new StringJoiner("|");
        for (Column column : rows.columns()) {
          Object value = batch.getColumn(column.id() - 1).getValue(row);
          line.add(value == null ? "null" : format.formatValue(column.type(), value));
        }
        lines.add(line.toString());
      }
    }
    return lines;
  }

  record PeerCall<Q, R>(RpcMethod<Q, R> method, RpcServer.BlockingHandler<Q, R> handler) {
    R handleRequest(ByteBuffer request) throws Exception {
      return handler.handleRequest(RecordCodec.decode(method.requestType(), request));
    }
  }

  private final class NoPeers implements BrokerPeers {
    @Override
    public String getLocalAddress() {
      return "localhost:7400";
    }

    @Override
    public <Q, R> void registerHandler(
        RpcMethod<Q, R> method, RpcServer.BlockingHandler<Q, R> handler) {
      peerCalls.put(method.name(), new PeerCall<>(method, handler));
    }

    @Override
    public <Q, R> List<R> callPeers(RpcMethod<Q, R> method, Q request, Duration timeout) {
      return List.of();
    }
  }
}
