"""The settings and the result of a scenario.

The last line of a scenario starts with "BUG: " if its bug shows, with "OK: " if it does not, and with "ERROR: " if it could not run.
The flag --control omits the trigger of the bug.
"""
import datetime
import os
import signal
import socket
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

REPOSITORY_ROOT = Path(__file__).resolve().parents[3]
BINARY = os.environ.get("PHOTOSTORE", "photostore")
# A scenario may use 200 ports from BASE_PORT. Its nodes take the first 100.
BASE_PORT = int(os.environ.get("BASE_PORT", 9000))
EXTRA_PORT = BASE_PORT + 100
IS_CONTROL = "--control" in sys.argv


def exit_on_error(*error: Any) -> NoReturn:
    traceback.print_exception(*error)
    print(f"ERROR: {error[1]!r}"[:300], flush=True)
    os._exit(2)


os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
sys.excepthook = exit_on_error
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def report_result(bug_shows: bool, message: str) -> NoReturn:
    print("BUG:" if bug_shows else "OK:", *message.split(), flush=True)
    sys.exit(int(bug_shows))


def wait_until(predicate: Callable[[], Any], timeout: float, description: str) -> Any:
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} took more than {timeout} s")
        time.sleep(0.2)
    return result


def wait_until_listening(host: str, port: int) -> None:
    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((host, port)) == 0

    wait_until(is_listening, 30, f"the start of {host}:{port}")


def mark_time() -> str:
    """Returns a time between the earlier and the later requests, for a flag such as --until."""
    time.sleep(0.1)  # The cluster time follows this host's clock only approximately.
    marked_time = datetime.datetime.now(datetime.UTC)
    time.sleep(0.1)
    return marked_time.strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def get_error(function: Callable[..., Any], **arguments: Any) -> str | None:
    """Returns the text of the call's exception, or None."""
    try:
        function(**arguments)
    except Exception as error:
        return str(error)[:300]
    return None


def enter_namespace(kind: str) -> None:
    """Executes the script again in a private namespace of the kind "mount" or "net". It needs root."""
    variable = f"HAS_{kind.upper()}_NAMESPACE"
    if variable not in os.environ:
        os.execvpe("unshare", ["unshare", f"--{kind}", sys.executable, *sys.argv], os.environ | {variable: "1"})
