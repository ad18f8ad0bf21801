package dev.skipline.worker.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The lines of {@code /proc/self/mountinfo}; see proc_pid_mountinfo(5). */
public record MountTable(List<String> lines) {
  private static final Path MOUNT_INFO = Path.of("/proc/self/mountinfo");
  private static final int ROOT_FIELD = 3;
  private static final int MOUNT_POINT_FIELD = 4;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** Returns an empty table on a system without that file. */
  public static MountTable readTable() throws IOException {
    return new MountTable(
        Files.exists(MOUNT_INFO)
            ? new String(Files.readAllBytes(MOUNT_INFO), UTF_8).lines().toList()
            : List.of());
  }

  /**
   * Returns the number of names in the path of {@code realPath} from the root of its file system,
   * or null if no mount contains it. A bind mount does not change that number.
   */
  public @Nullable Integer findDepth(Path realPath) {
    List<String> names = splitPath(realPath.toString());
    Integer depth = null;
    int mountPointDepth = 0;
    for (String line : lines) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      List<String> mountPoint = splitPath(unescapeField(fields.get(MOUNT_POINT_FIELD)));
      // Of the mounts on one mount point, the last hides the others.
      if (mountPoint.size() >= mountPointDepth
          && mountPoint.size() <= names.size()
          && mountPoint.equals(names.subList(0, mountPoint.size()))) {
        mountPointDepth = mountPoint.size();
        depth = splitPath(fields.get(ROOT_FIELD)).size() + names.size() - mountPointDepth;
      }
    }
    return depth;
  }

  private static List<String> splitPath(String path) {
    return Splitter.on('/').omitEmptyStrings().splitToList(path);
  }

  private static String unescapeField(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(escape ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}
