package dev.skipline.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MountTableTest {
  private static final String ROOT = "21 1 8:1 / / rw - ext4 /dev/sda1 rw";

  @Test
  void directoryIsDeeperWithoutItsVolume() {
    String volume = "30 21 8:17 / /mnt/disk\\0401 rw - xfs /dev/sdb1 rw";
    assertThat(findDepth("/mnt/disk 1/skipline", ROOT, volume)).isEqualTo(1);
    assertThat(findDepth("/mnt/disk 1/skipline", ROOT)).isEqualTo(3);
    assertThat(findDepth("/mnt/disk 10", ROOT, volume)).isEqualTo(2);
    assertThat(findDepth("/mnt")).isNull();
  }

  @Test
  void bindMountShowsWhetherTheHostHasTheVolume() {
    String withVolume = "30 21 8:17 /skipline /data rw - xfs /dev/sdb1 rw";
    String withoutVolume = "31 21 8:1 /mnt/disk/skipline /data rw - ext4 /dev/sda1 rw";
    assertThat(findDepth("/data", withVolume, ROOT)).isEqualTo(1);
    assertThat(findDepth("/data", ROOT, withVolume, withoutVolume)).isEqualTo(3);
  }

  private static @Nullable Integer findDepth(String path, String... lines) {
    return new MountTable(List.of(lines)).findDepth(Path.of(path));
  }
}
