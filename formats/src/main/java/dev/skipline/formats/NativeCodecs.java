package dev.skipline.formats;

import com.github.luben.zstd.util.Native;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyLoader;

/** The native libraries of the decompressors that have no Java fallback. */
public final class NativeCodecs {
  private NativeCodecs() {}

  /**
   * Unpacks and loads the libraries. At their first use, a lack of file descriptors or temporary
   * space would cause a {@link LinkageError}, which ends a node.
   */
  public static void loadLibraries() throws IOException {
    Native.load();
    // Snappy deletes its copy only at a normal exit.
    Path directory = Files.createTempDirectory("skipline-snappy-");
    System.setProperty(SnappyLoader.KEY_SNAPPY_TEMPDIR, directory.toString());
    try {
      var _ = Snappy.maxCompressedLength(0);
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
