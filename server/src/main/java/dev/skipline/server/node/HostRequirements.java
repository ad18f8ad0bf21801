package dev.skipline.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.skipline.formats.NativeCodecs;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node needs from its operating system and JVM, checked before it joins the cluster. */
final class HostRequirements {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostRequirements.class);

  private static final long MIN_OPEN_FILE_COUNT = 1024;

  /** The connections to a cluster of some hundred nodes, and the files of loads. */
  private static final long RECOMMENDED_OPEN_FILE_COUNT = 8192;

  /** Linux's default, which the limit of open segments assumes. */
  private static final long MIN_MAPPING_COUNT = 65_530;

  private static final Path MAPPING_LIMIT_FILE = Path.of("/proc/sys/vm/max_map_count");

  /** Exceeds the native libraries that the decompressors of loads unpack. */
  private static final int MIN_TEMPORARY_BYTES = 2 << 20;

  private static final int MIN_VECTOR_BYTES = 16;

  private HostRequirements() {}

  /** Throws an IOException that names the first unmet requirement and its remedy. */
  static void checkHost(Role role, int maxSessionCount) throws IOException {
    checkOpenFileLimit(role == Role.BROKER ? maxSessionCount : 0);
    openAllJars();
    if (role != Role.CATALOG) {
      checkTemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")));
      NativeCodecs.loadLibraries();
      checkVectorInstructions();
    }
    if (role == Role.STORAGE && Files.exists(MAPPING_LIMIT_FILE)) {
      checkMappingLimit(Long.parseLong(Files.readAllLines(MAPPING_LIMIT_FILE).getFirst().strip()));
    }
  }

  /**
   * The JVM opens a jar at its first use, and a class that it once fails to load for lack of a file
   * descriptor stays unusable. The search for an absent resource opens every jar for good.
   */
  private static void openAllJars() {
    var _ = ClassLoader.getSystemResource("absent");
  }

  private static void checkOpenFileLimit(int maxSessionCount) throws IOException {
    long limit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    long recommendedLimit = RECOMMENDED_OPEN_FILE_COUNT + maxSessionCount;
    String message =
        "the limit of open files is %d; raise it to %d or more with ulimit -n or systemd's LimitNOFILE"
            .formatted(limit, recommendedLimit);
    if (limit < MIN_OPEN_FILE_COUNT) {
      throw new IOException(message);
    }
    if (limit < recommendedLimit) {
      LOGGER.warn("Connections may be refused under load: {}", message);
    }
  }

  private static void checkMappingLimit(long limit) throws IOException {
    if (limit < MIN_MAPPING_COUNT) {
      throw new IOException(
          "vm.max_map_count is %d, and a storage node needs %d or more; raise it with sysctl"
              .formatted(limit, MIN_MAPPING_COUNT));
    }
  }

  private static void checkTemporaryDirectory(Path directory) throws IOException {
    try {
      Path file =
          Files.createTempFile(
              directory,
              "skipline-",
              ".probe",
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      try {
        Files.write(file, new byte[MIN_TEMPORARY_BYTES]);
        if (!Files.isExecutable(file)) {
          throw new IOException("its file system is mounted with noexec");
        }
      } finally {
        Files.delete(file);
      }
    } catch (IOException failure) {
      throw new IOException(
          "the temporary directory %s cannot hold native libraries (%s); add -Djava.io.tmpdir=DIRECTORY to SKIPLINE_JAVA_OPTIONS"
              .formatted(directory, failure),
          failure);
    }
  }

  private static void checkVectorInstructions() throws IOException {
    if (ModuleLayer.boot().findModule("jdk.incubator.vector").isEmpty()) {
      throw new IOException(
          "the JVM lacks the module jdk.incubator.vector; start it with the flags in lib/jvm.options");
    }
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

    boolean lacksAvx2 =
        System.getProperty("os.arch").equals("amd64")
            && Integer.parseInt(jvm.getVMOption("UseAVX").getValue()) < 2;
    if (lacksAvx2) {
      LOGGER.warn(
          "The CPU lacks AVX2, so scans are several times slower; on a virtual machine, select a CPU model that has it");
    }
    if (Integer.parseInt(jvm.getVMOption("MaxVectorSize").getValue()) < MIN_VECTOR_BYTES) {
      throw new IOException(
          "the JVM has no vector instructions of 128 bits or more, which scans need; use an x86-64 or AArch64 CPU, and no -XX:MaxVectorSize below 16");
    }
  }
}
