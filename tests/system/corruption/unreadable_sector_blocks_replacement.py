#!/usr/bin/env python3
"""OPS-7, OPS-3, P7: every read of one sector of data.db fails with EIO. sync must replace the file.

The control has a readable but malformed page there. A write of the sector ends the fault, as on a disk.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL, corrupt_table

FAULT_C = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
#define CALL_NEXT(name, ...) ((__typeof__(name) *) dlsym(RTLD_NEXT, #name))(__VA_ARGS__)
#define FAIL_READ (errno = READ_ERROR, -1)

static int covers_sector(int descriptor, off_t offset, size_t size) {
  struct stat status;
  if (fstat(descriptor, &status) || !S_ISREG(status.st_mode) || status.st_ino != atoll(getenv("FAULT_INODE"))) return 0;
  off_t distance = atoll(getenv("FAULT_OFFSET")) - (offset < 0 ? lseek(descriptor, 0, SEEK_CUR) : offset);
  return distance >= 0 && distance < size && !access(getenv("FAULT_FILE"), F_OK);
}
ssize_t pread64(int source, void *buffer, size_t size, off_t offset) {
  return covers_sector(source, offset, size) ? FAIL_READ : CALL_NEXT(pread64, source, buffer, size, offset);
}
ssize_t pread(int source, void *buffer, size_t size, off_t offset) { return pread64(source, buffer, size, offset); }
ssize_t read(int source, void *buffer, size_t size) {
  return covers_sector(source, -1, size) ? FAIL_READ : CALL_NEXT(read, source, buffer, size);
}
ssize_t sendfile64(int target, int source, off_t *offset, size_t size) {
  if (covers_sector(source, offset ? *offset : -1, size)) return FAIL_READ;
  return CALL_NEXT(sendfile64, target, source, offset, size);
}
ssize_t copy_file_range(int source, off_t *offset, int target, off_t *target_offset, size_t size, unsigned flags) {
  if (covers_sector(source, offset ? *offset : -1, size)) return FAIL_READ;
  return CALL_NEXT(copy_file_range, source, offset, target, target_offset, size, flags);
}
ssize_t pwrite64(int target, const void *buffer, size_t size, off_t offset) {
  if (covers_sector(target, offset, size)) unlink(getenv("FAULT_FILE"));
  return CALL_NEXT(pwrite64, target, buffer, size, offset);
}
ssize_t pwrite(int target, const void *buffer, size_t size, off_t offset) {
  return pwrite64(target, buffer, size, offset);
}
"""


def replace_unreadable_file(fleet: Fleet, is_control: bool, error_name: str = "EIO") -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.execute_sql("b", "UPDATE job SET price = 21 WHERE id = 2")
    fleet.sync_device("b")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    if is_control:
        corrupt_table(fleet, "a", "job")
    else:
        library_file = fleet.root / "unreadable_sector.so"
        subprocess.run(
            ["gcc", "-shared", "-fPIC", f"-DREAD_ERROR={error_name}", "-xc", "-", "-o", library_file],
            input=FAULT_C,
            text=True,
            check=True,
        )
        [(offset,)] = fleet.query_rows(
            "a", "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size WHERE name = 'job'"
        )
        (fleet.root / "fault").touch()
        fleet.environment = os.environ | {
            "LD_PRELOAD": str(library_file),
            "FAULT_FILE": str(fleet.root / "fault"),
            "FAULT_INODE": str((fleet.root / "a/data.db").stat().st_ino),
            "FAULT_OFFSET": str(offset),
        }
    results = [fleet.run_command("sync", "a", expected_code=None) for _ in range(3)]
    if results[-1].returncode != 0:
        print("restore:", fleet.run_command("restore", "a", fleet.root / "a.backup", expected_code=None).stderr)
    check_equal(results[-1].returncode, 0, f"exit code of the third sync ({results[-1].stderr})")
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job", [(11,), (21,)])


if __name__ == "__main__":
    run_scenario(replace_unreadable_file)
