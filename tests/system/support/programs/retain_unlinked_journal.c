/* LD_PRELOAD library. $RETAINED_DIRECTORY has a hard link to each rollback journal that was unlinked from
 * $WATCHED_DIRECTORY since that directory's last fsync, so a power loss can be emulated by moving it back. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int unlink(const char *path) {
  const char *directory = getenv("WATCHED_DIRECTORY");
  if (!strncmp(path, directory, strlen(directory)) && strstr(path, "-journal")) {
    char link_path[4096];
    snprintf(link_path, sizeof link_path, "%s%s", getenv("RETAINED_DIRECTORY"), strrchr(path, '/'));
    link(path, link_path);
  }
  return unlinkat(AT_FDCWD, path, 0);
}

int fsync(int descriptor) {
  struct stat synced, watched;
  if (!fstat(descriptor, &synced) && !stat(getenv("WATCHED_DIRECTORY"), &watched) && synced.st_ino == watched.st_ino) {
    DIR *directory = opendir(getenv("RETAINED_DIRECTORY"));
    for (struct dirent *entry; (entry = readdir(directory));) unlinkat(dirfd(directory), entry->d_name, 0);
    closedir(directory);
  }
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }
