// Stops the process before it unmaps the hexadecimal address in STOP_AT_MUNMAP, as a scheduler could.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int munmap(void *address, size_t length) {
  const char *stop_address = getenv("STOP_AT_MUNMAP");
  if (stop_address != NULL && strtoul(stop_address, NULL, 16) == (unsigned long)address) {
    unsetenv("STOP_AT_MUNMAP");
    raise(SIGSTOP);
  }
  return syscall(SYS_munmap, address, length);
}
