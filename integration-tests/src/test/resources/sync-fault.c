// A library for LD_PRELOAD: fsync and fdatasync fail with EIO while $SYNC_FAULT_FILE exists,
// and block while $SYNC_STALL_FILE exists, as does opening a Parquet or spill file. If that file
// is not empty, writes to standard error block too.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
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

ssize_t write(int descriptor, const void *buffer, size_t count) {
  struct stat status;
  if (descriptor == STDERR_FILENO && stat(getenv("SYNC_STALL_FILE"), &status) == 0 &&
      status.st_size > 0) {
    wait_during_stall();
  }
  return syscall(SYS_write, descriptor, buffer, count);
}

int open64(const char *path, int flags, int mode) {
  if (strstr(path, ".parquet") != NULL || strstr(path, ".spill") != NULL) {
    wait_during_stall();
  }
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
