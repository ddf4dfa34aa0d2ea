"""A local cluster of `photostore dev`."""
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Self

from process_group import ProcessGroup, make_s3_client
from scenario import BASE_PORT, wait_until

MEMBERS = ("meta-1", "meta-2", "meta-3")


class Cluster(ProcessGroup):
    """flags are those of `photostore dev`."""

    def __init__(self, *flags: str, base_port: int = BASE_PORT) -> None:
        super().__init__()
        self.directory, self.flags = self.root / "cluster", (f"--base-port={base_port}", *flags)

    def __enter__(self) -> Self:
        try:
            self.run("dev", "--dir", self.directory, "--detach", *self.flags, check=True)
        except BaseException:
            self.__exit__()
            raise
        output = subprocess.check_output(["bash", "-c", '. "$0" && env -0', self.directory / "env"], text=True)
        self.env = dict(item.split("=", 1) for item in output.split("\0") if item)
        self.endpoints = self.env["S3_ENDPOINTS"].split(",")
        return self

    def __exit__(self, *error: Any) -> None:
        if (self.directory / "processes.json").exists():
            self.kill(*(process["name"] for process in self.get_processes()))
        super().__exit__(*error)

    def get_processes(self) -> list[dict[str, Any]]:
        return json.loads((self.directory / "processes.json").read_text())

    def get_process(self, name: str) -> dict[str, Any]:
        return next(process for process in self.get_processes() if process["name"] == name)

    def list_node_names(self, role: str) -> list[str]:
        return [process["name"] for process in self.get_processes() if process["role"] == role]

    def get_node_directory(self, name: str) -> Path:
        return self.directory / self.get_process(name)["dir"]

    def is_running(self, name: str) -> bool:
        """Compares the command line too, because a stopped node's pid can be reused."""
        try:
            return str(self.root).encode() in Path(f"/proc/{self.get_process(name).get('pid')}/cmdline").read_bytes()
        except OSError:
            return False

    def send_signal(self, name: str, number: int) -> None:
        if self.is_running(name):
            os.kill(self.get_process(name)["pid"], number)

    def kill(self, *names: str) -> None:
        for name in names:
            self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: not any(self.is_running(name) for name in names), 30, f"the end of {names}")
        time.sleep(0.2)

    def start(self, *names: str) -> None:
        self.run("dev", "start", "--dir", self.directory, *names, check=True)

    def replace_disks(self, *names: str) -> None:
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.get_node_directory(name))
        self.start(*names)

    def wait_until_recoverable(self) -> None:
        """Returns once the status is SAFE, and the log nodes have had time to be chosen among all data nodes."""
        wait_until(lambda: self.get_status().get("safety") == "safe", 90, "the status SAFE")
        time.sleep(3)

    def make_client(self, gateway_index: int = 0, access_key: str = "", secret_key: str = "", **config: Any) -> Any:
        return make_s3_client(self.endpoints[gateway_index], access_key or self.env["AWS_ACCESS_KEY_ID"],
                              secret_key or self.env["AWS_SECRET_ACCESS_KEY"], **config)
