// A library for LD_PRELOAD: fsync and fdatasync fail with EIO while $SYNC_FAULT_FILE exists,
// and block while $SYNC_STALL_FILE exists.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int call_sync(long system_call, int descriptor) {
  while (access(getenv("SYNC_STALL_FILE"), F_OK) == 0) {
    usleep(10000);
  }
  if (access(getenv("SYNC_FAULT_FILE"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  return syscall(system_call, descriptor);
}

int fsync(int descriptor) { return call_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return call_sync(SYS_fdatasync, descriptor); }
