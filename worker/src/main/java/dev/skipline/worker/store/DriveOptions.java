package dev.skipline.worker.store;

import java.nio.file.Path;
import java.util.List;

/**
 * Where a storage node keeps its files.
 *
 * @param directories one per drive. If empty, the data directory is the only drive.
 * @param quotaBytes the limit on the files of each drive, or {@link Long#MAX_VALUE}
 */
public record DriveOptions(List<Path> directories, long quotaBytes) {
  public static final DriveOptions DATA_DIRECTORY_ONLY =
      new DriveOptions(List.of(), Long.MAX_VALUE);
}
