package dev.skipline.catalog.raft;

import dev.skipline.rpc.NodeAddress;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis configuration of a catalog member. */
final class RaftSettings {
  static final int MAX_RECORD_BYTES = 8 << 20;

  private RaftSettings() {}

  static RaftProperties createProperties(Path directory) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new ClusterRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

    RaftServerConfigKeys.Rpc.setTimeoutMin(
        properties, ofMillis(ElectionBackoff.MIN_TIMEOUT.toMillis()));
    RaftServerConfigKeys.Rpc.setTimeoutMax(
        properties, ofMillis(ElectionBackoff.MAX_TIMEOUT.toMillis()));
    RaftServerConfigKeys.Rpc.setSleepTime(properties, ofMillis(100));
    // By default a pause of 60 s closes the server.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.ONE_DAY);
    RaftServerConfigKeys.setStagingTimeout(properties, ofMillis(20_000));

    // An append torn by power loss is a checksum error in the preallocated tail. Dropping entries
    // is a rollback, which the recovery floor makes safe.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
    // Logging the commit index would double the fsyncs of a commit.
    Log.setLogMetadataEnabled(properties, false);
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_RECORD_BYTES + 1024));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_RECORD_BYTES + 2048));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("4MB"));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgePreservationLogNum(properties, 256);

    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 2048);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    return properties;
  }

  /**
   * By default a leader that lost its quorum does not campaign for 10 s, even if only it can win.
   * The option for that is also the JVM pause after which a leader resigns, which must stay long.
   */
  static void shortenStepDownWait(RaftServer.Division division) {
    setField(division, "leaderStepDownWaitTime", ofMillis(500));
  }

  /** Ratis reads the two bounds without a lock, so the lower one never changes. */
  static void setMaxElectionTimeout(RaftServer.Division division, Duration timeout) {
    setField(division.properties(), "rpcTimeoutMax", ofMillis(timeout.toMillis()));
  }

  /** Ratis copies its options into final fields, and has no way to reconfigure a running server. */
  private static void setField(Object target, String fieldName, TimeDuration value) {
    try {
      Field field = target.getClass().getDeclaredField(fieldName);
      field.setAccessible(true);
      field.set(target, value);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("this version of Ratis has no field " + fieldName, failure);
    }
  }

  /** Avoids a colon in the ID, which Ratis puts in JMX names. */
  static RaftPeer toPeer(NodeAddress address) {
    return RaftPeer.newBuilder()
        .setId(address.host() + "_" + address.port())
        .setAddress(address.toString())
        .build();
  }

  static NodeAddress toAddress(RaftPeerId peerId) {
    String text = peerId.toString();
    int separator = text.lastIndexOf('_');
    return new NodeAddress(
        text.substring(0, separator), Integer.parseInt(text.substring(separator + 1)));
  }

  private static TimeDuration ofMillis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
