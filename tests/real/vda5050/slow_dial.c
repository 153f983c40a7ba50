// Preloaded, it makes the dial of the broker wait for as long as the file `slow` is there.
#include <fcntl.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int fd, const void* address, unsigned size) {
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  if (strcmp(thread, "leash-mqtt") == 0) {
    close(creat("dialling", 0600));
    while (access("slow", F_OK) == 0) usleep(10000);
  }
  return (int)syscall(SYS_connect, fd, address, size);
}
