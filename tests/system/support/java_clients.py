"""Shared steps of the reproductions in this directory."""

import contextlib
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

from fleet import Fleet, SetupError, get_class_path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "support/programs"


def get_java_command(class_name: str, *arguments: object) -> list[str]:
    """The command for programs/`class_name`.java, with the driver of the checkout or of SYNCLINE_JDBC_JAR."""
    class_path = os.getenv("SYNCLINE_JDBC_JAR", get_class_path())
    return ["java", "-Xmx1g", "-cp", class_path, str(SOURCE_DIRECTORY / f"{class_name}.java"), *map(str, arguments)]


def run_java(class_name: str, *arguments: object, timeout_s: float = 300) -> dict[str, str]:
    """Run programs/`class_name`.java and return the NAME=VALUE lines of its standard output."""
    result = subprocess.run(
        get_java_command(class_name, *arguments),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout_s,
    )
    if result.returncode != 0:
        raise SetupError(f"{class_name}: exit {result.returncode}: {result.stderr[-1500:]}")
    print(result.stdout, end="")
    return dict(line.split("=", 1) for line in result.stdout.splitlines() if "=" in line)


@contextlib.contextmanager
def start_application(fleet: Fleet, site: str) -> Iterator[Callable[..., str]]:
    """Start EmbeddedApplication.java on `site`, and yield a function that runs one of its commands."""
    process = subprocess.Popen(
        get_java_command("EmbeddedApplication", fleet.root / site),
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )

    def call_application(*words: object) -> str:
        print(*words, sep="\t", file=process.stdin, flush=True)
        reply = process.stdout.readline().strip()
        print(*(str(word)[:120] for word in words), "->", reply[:900], flush=True)
        if not reply:
            raise SetupError("EmbeddedApplication has exited")
        return reply

    call_application.process_id = process.pid
    try:
        yield call_application
    finally:
        process.kill()
        process.wait()
