// A library for LD_PRELOAD: fsync and fdatasync fail with EIO while $SYNC_FAULT_FILE exists,
// and block while $SYNC_STALL_FILE exists, as does opening a Parquet or spill file. If that file
// is not empty, writes to standard error block too. Opening a stored file for reading blocks while
// $READ_STALL_FILE exists, and makes that file non-empty. While $FREE_SPACE_FILE exists, its size
// is the free space that statvfs reports.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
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
  if (strstr(path, "/files/") != NULL && (flags & O_ACCMODE) == O_RDONLY) {
    while (truncate(getenv("READ_STALL_FILE"), 1) == 0) {
      usleep(10000);
    }
  }
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int statvfs64(const char *path, struct statvfs64 *result) {
  int (*call_original)(const char *, struct statvfs64 *) = dlsym(RTLD_NEXT, "statvfs64");
  int return_value = call_original(path, result);
  struct stat status;
  if (return_value == 0 && stat(getenv("FREE_SPACE_FILE"), &status) == 0) {
    result->f_bfree = result->f_bavail = status.st_size / result->f_frsize;
  }
  return return_value;
}
