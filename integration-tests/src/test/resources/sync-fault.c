// A library for LD_PRELOAD: fsync and fdatasync fail with EIO while $SYNC_FAULT_FILE exists,
// and block while $SYNC_STALL_FILE exists, as does opening a Parquet file.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_during_stall(void) {
  while (access(getenv("SYNC_STALL_FILE"), F_OK) == 0) {
    usleep(10000);
  }
}

static int call_sync(long system_call, int descriptor) {
  wait_during_stall();
  if (access(getenv("SYNC_FAULT_FILE"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  return syscall(system_call, descriptor);
}

int fsync(int descriptor) { return call_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return call_sync(SYS_fdatasync, descriptor); }

int open64(const char *path, int flags, int mode) {
  if (strstr(path, ".parquet") != NULL) {
    wait_during_stall();
  }
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
