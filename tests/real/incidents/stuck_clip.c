// Preloaded, it makes each sync of a clip wait for as long as the file `stuck` is there.
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
  char link[64];
  char path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".leashclip")) {
    while (access("stuck", F_OK) == 0) usleep(10000);
  }
  return (int)syscall(SYS_fdatasync, fd);
}
