/*
 * LD_PRELOAD library that gives each site the clocks of a separate Linux machine: wall clock,
 * monotonic clock, /proc/uptime and boot id. The host's clocks do not change.
 *
 * CLOCK_FILE holds 1280 native int64 values; CLOCK_MACHINE is an index i from 1 to 169.
 *   [0]       seconds added to every clock of every machine (elapsed time)
 *   [3i]      seconds added to the wall clock of machine i (clock error)
 *   [3i + 1]  seconds subtracted from /proc/uptime of machine i
 *   [3i + 2]  boot count of machine i
 *   [512 + i] seconds subtracted from the raw monotonic clock of machine i (slewing)
 *   [768 + i] seconds subtracted from both monotonic clocks of machine i (sleep)
 *   [1024 + i] 1 if machine i is virtual
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timex.h>
#include <time.h>
#include <unistd.h>

#define MIN_WALL_SECONDS 1000000000

static int64_t initial_state[1280];
static volatile int64_t *state = initial_state;
static int machine_index = 1;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static int (*real_cond_timedwait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void map_clock_file(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_cond_timedwait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  int descriptor = syscall(SYS_openat, AT_FDCWD, getenv("CLOCK_FILE"), O_RDONLY);
  if (descriptor >= 0) {
    state = mmap(NULL, sizeof initial_state, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
    machine_index = atoi(getenv("CLOCK_MACHINE"));
  }
}

int clock_gettime(clockid_t clock_id, struct timespec *result) {
  int status = real_clock_gettime ? real_clock_gettime(clock_id, result) : syscall(SYS_clock_gettime, clock_id, result);
  if (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE) {
    result->tv_sec += state[0] + state[3 * machine_index];
  } else if (clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_BOOTTIME) {
    result->tv_sec += state[0] - (clock_id == CLOCK_MONOTONIC ? state[768 + machine_index] : 0);
  } else if (clock_id == CLOCK_MONOTONIC_RAW) {
    status = clock_gettime(CLOCK_MONOTONIC, result); /* Omits the slewing of the host. */
    result->tv_sec -= state[512 + machine_index];
  }
  return status;
}

int gettimeofday(struct timeval *result, void *time_zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  result->tv_sec = now.tv_sec;
  result->tv_usec = now.tv_nsec / 1000;
  return 0;
}

/* Reports the maximum error, by the file that the substitute for timedatectl tests too. */
int adjtimex(struct timex *result) {
  char path[4096];
  syscall(SYS_adjtimex, &(struct timex){0}); /* It changes nothing, but a seccomp filter sees it. */
  snprintf(path, sizeof path, "%s.offline_ntpd.%d", getenv("CLOCK_FILE"), machine_index);
  if (access(path, F_OK) == 0) { /* At its start, ntpd passes 16 seconds as microseconds. */
    result->maxerror = result->esterror = 16;
    result->status = STA_PLL | STA_UNSYNC;
    return TIME_ERROR;
  }
  snprintf(path, sizeof path, "%s.synchronized.%d", getenv("CLOCK_FILE"), machine_index);
  result->maxerror = access(path, F_OK) == 0 ? 0 : 16000000;
  return result->maxerror == 0 ? TIME_OK : TIME_ERROR;
}

/* The kernel compares the absolute deadline with the unshifted clock. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  struct timespec real_deadline = *deadline;
  real_deadline.tv_sec -= state[0] + (deadline->tv_sec > MIN_WALL_SECONDS ? state[3 * machine_index] : -state[768 + machine_index]);
  real_deadline.tv_sec = real_deadline.tv_sec < 0 ? 0 : real_deadline.tv_sec;
  return real_cond_timedwait(condition, mutex, &real_deadline);
}

int open64(const char *path, int flags, ...) {
  char content[80];
  int length = 0;
  if (strcmp(path, "/proc/uptime") == 0) {
    struct timespec uptime;
    clock_gettime(CLOCK_BOOTTIME, &uptime);
    length = sprintf(content, "%ld.%02ld 0.00\n", uptime.tv_sec - state[3 * machine_index + 1], uptime.tv_nsec / 10000000);
  } else if (strcmp(path, "/proc/sys/kernel/random/boot_id") == 0) {
    length = sprintf(content, "00000000-0000-4000-8%03x-%012lx\n", machine_index, state[3 * machine_index + 2]);
  } else if (strcmp(path, "/proc/cpuinfo") == 0) {
    length = sprintf(content, "flags : fpu%s\n", state[1024 + machine_index] ? " hypervisor" : "");
  } else {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  }
  int descriptor = memfd_create("clock", MFD_CLOEXEC);
  return pwrite(descriptor, content, length, 0) == length ? descriptor : -1;
}
