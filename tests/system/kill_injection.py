"""Kills a command at a chosen system call."""

import signal
import subprocess

from fleet import Fleet, SetupError


def kill_command_at(
    fleet: Fleet, kill_point: tuple[str | None, str, int], command: str, site: str, *arguments: object
) -> None:
    """Run `command`, and send SIGKILL in place of one system call. Raises SetupError if that call never happens.

    `kill_point` has a path in the directory of `site`, the prefix of the call's name, and the call's ordinal number.
    The path None matches every file.
    """
    path, call_prefix, call_number = kill_point
    injection = f"inject=/^{call_prefix}:error=EIO:signal=KILL:when={call_number}"
    path_filter = [] if path is None else ["-P", fleet.root / site / path]
    tracer = ["strace", "-f", "-o", "/dev/null", *path_filter, "-e", f"trace=/^{call_prefix}"]
    result = subprocess.run(
        [*tracer, "-e", injection, fleet.launcher, command, fleet.root / site, *arguments],
        stdout=subprocess.DEVNULL,
        timeout=300,
    )
    if result.returncode != -signal.SIGKILL:
        raise SetupError(f"{command} was not killed at kill_point={kill_point}: exit code {result.returncode}")
