package dev.skipline.ingest.learning;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.planner.access.WorkloadLog;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A catalog member's copy of the leader's {@link WorkloadLog}, outside Raft. The file holds the
 * encoded report and then its CRC32C. A copy that is missing or unreadable costs only the history.
 */
public final class WorkloadCheckpoint {
  /** Replaces the callee's copy. */
  public static final RpcMethod<WorkloadLog.Report, Empty> STORE =
      new RpcMethod<>("learning.storeCheckpoint", WorkloadLog.Report.class, Empty.class).asBulk();

  private static final Logger LOGGER = LoggerFactory.getLogger(WorkloadCheckpoint.class);
  private static final WorkloadLog.Report EMPTY = new WorkloadLog.Report(List.of(), Map.of());

  private final Path path;

  public WorkloadCheckpoint(Path dataDirectory) {
    path = dataDirectory.resolve("workload");
  }

  public synchronized Empty storeReport(WorkloadLog.Report report) throws IOException {
    ByteBuffer encoded = RecordCodec.encode(WorkloadLog.Report.class, report);
    ByteBuffer bytes = ByteBuffer.allocate(encoded.remaining() + Integer.BYTES);
    bytes.put(encoded.duplicate()).putInt(computeChecksum(encoded));
    DurableFiles.writeFile(path, bytes.array());
    return Empty.INSTANCE;
  }

  synchronized WorkloadLog.Report readReport() {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
      ByteBuffer encoded = bytes.slice(0, Math.max(0, bytes.limit() - Integer.BYTES));
      if (!encoded.hasRemaining() || bytes.getInt(encoded.limit()) != computeChecksum(encoded)) {
        throw new IOException("its checksum is wrong");
      }
      WorkloadLog.Report report = RecordCodec.decode(WorkloadLog.Report.class, encoded);
      return report.templates().stream()
              .allMatch(usage -> usage.dayRows().length == WorkloadLog.DAY_COUNTS.size())
          ? report
          : EMPTY;
    } catch (NoSuchFileException _) {
      return EMPTY;
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn(
          "Query templates are counted from zero, since {} is unreadable: {}",
          path,
          failure.toString());
      return EMPTY;
    }
  }

  /** Whether the copy was stored after {@code timeMillis}. */
  synchronized boolean isNewerThan(long timeMillis) {
    return path.toFile().lastModified() > timeMillis;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }
}
