"""Runs the setup commands of consecutive scripts in one JVM. See journal/ci-duration.md."""

import json
import os
import socket
import subprocess
import tempfile
import threading
from pathlib import Path

SOCKET_VARIABLE = "SYNCLINE_COMMAND_SOCKET"
JVM_OPTIONS = ["-Xms32m", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:+ExitOnOutOfMemoryError"]


class WarmJvm:
    """A running CommandServer.java of the installation `home`."""

    def __init__(self, home: Path) -> None:
        self.directory = tempfile.TemporaryDirectory(prefix="warm-jvm-")
        self.socket_path = f"{self.directory.name}/socket"
        java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
        option_files = [f"@{home}/conf/common.options", *(f"@{path}" for path in home.glob("cache/*/jvm.options"))]
        self.process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", java, *option_files, *JVM_OPTIONS, f"-Dsyncline.home={home}"]
            + ["-cp", home / "lib/*", Path(__file__).parent / "support/programs/CommandServer.java", self.socket_path],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            env=os.environ | {"LC_ALL": "C.UTF-8"},
        )
        if not self.process.stdout.readline():
            raise RuntimeError(f"CommandServer.java has exited with code {self.process.wait()}")

    def close(self) -> None:
        self.process.kill()
        self.process.communicate()
        self.directory.cleanup()


def read_process_context() -> tuple[object, ...]:
    """Return the attributes that a child process would inherit, and that the warm JVM does not follow."""
    status_lines = Path("/proc/self/status").read_text().splitlines()
    return (
        dict(os.environ),
        [line for line in status_lines if line.startswith(("Umask", "Uid", "Gid", "Cpus_allowed"))],
        Path("/proc/self/limits").read_text(),
        os.getcwd(),
    )


class WarmJvmClient:
    """A script's access to the warm JVM of its job. Child processes, as in another namespace, have none."""

    def __init__(self) -> None:
        self.socket_path = os.environ.pop(SOCKET_VARIABLE, None)
        self.context: tuple[object, ...] | None = None
        self.lock = threading.Lock()

    def enable_commands(self) -> None:
        """Accept commands while this process keeps its present environment, umask and limits."""
        self.context = read_process_context() if self.socket_path else None

    def try_run_command(self, arguments: list[str], timeout_s: float) -> subprocess.CompletedProcess[str] | None:
        """Return None if the command needs a process of its own, also while another thread uses the JVM."""
        if self.context != read_process_context() or not self.lock.acquire(blocking=False):
            return None
        try:
            with socket.socket(socket.AF_UNIX) as connection:
                connection.settimeout(timeout_s)
                connection.connect(self.socket_path)
                connection.sendall(json.dumps(arguments).encode())
                connection.shutdown(socket.SHUT_WR)
                with connection.makefile("rb") as reply:
                    return subprocess.CompletedProcess(arguments, *json.load(reply))
        finally:
            self.lock.release()


CLIENT = WarmJvmClient()
