"""A cluster that is deployed with the commands of docs/deploy.md, so that each process can have its own flags."""
import json
import os
import signal
import subprocess
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import botocore.exceptions

from process_group import ProcessGroup, make_s3_client
from scenario import BASE_PORT, wait_until


@dataclass
class Node:
    role: str
    port: int
    directory: Path
    flags: dict[str, Any]

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.port}"


class Deployment(ProcessGroup):
    """Each node uses two ports."""

    def __init__(self) -> None:
        super().__init__()
        self.nodes: dict[str, Node] = {}
        self.processes: dict[str, subprocess.Popen[Any]] = {}
        self.env |= {"PHOTOSTORE_SECRET_FILE": str(self.root / "secret"), "GOMAXPROCS": "2"}

    def __enter__(self) -> Self:
        self.run("secret", self.root / "secret", check=True)
        return self

    def initialize_cluster(self, *init_flags: Any) -> None:
        """Runs `init` on the nodes that have been added, which must be metadata nodes."""
        self.env["PHOTOSTORE_META"] = ",".join(node.address for node in self.nodes.values())
        self.key = json.loads(self.run("init", "--json", *init_flags, check=True).stdout)

    def create_metadata_group(self, *init_flags: Any) -> None:
        for number in (1, 2, 3):
            self.add_node(f"meta-{number}", "meta")
        self.initialize_cluster(*init_flags)
        self.wait_until_ready(*self.nodes)

    def add_node(self, name: str, role: str, **flags: Any) -> Node:
        self.nodes[name] = Node(role, BASE_PORT + 2 * len(self.nodes), self.root / name, flags)
        self.start(name)
        return self.nodes[name]

    def start(self, name: str, **flags: Any) -> None:
        node = self.nodes[name]
        node.flags |= flags
        defaults = {"name": name, "listen": node.address, "monitor_listen": f"127.0.0.1:{node.port + 1}"} | {
            "meta": {"dir": node.directory, "cache_size": "64MiB", "reserve": "512MiB"},
            "data": {"dir": node.directory, "capacity": "2GiB"},
            "gateway": {"drain_delay": "0s", "cache_size": "0"},
        }[node.role]
        arguments = [f"--{flag.replace('_', '-')}={value}" for flag, value in (defaults | node.flags).items()]
        self.processes[name] = self.spawn(node.role, *arguments, log_name=f"{name}.log")

    def stop(self, *names: str, signal_number: int = signal.SIGTERM) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait(60)

    def kill(self, *names: str) -> None:
        self.stop(*names, signal_number=signal.SIGKILL)

    def restart(self, name: str, **flags: Any) -> None:
        self.stop(name)
        self.start(name, **flags)
        self.wait_until_ready(name)
        self.wait_until_safe()

    def get_readiness(self, name: str) -> tuple[int, str]:
        return fetch_url(f"http://127.0.0.1:{self.nodes[name].port + 1}/readyz")

    def wait_until_ready(self, *names: str) -> None:
        for name in names:
            wait_until(lambda: self.get_readiness(name)[0] == 200, 60, f"/readyz of {name}")

    def wait_until_safe(self) -> None:
        wait_until(lambda: self.get_status().get("safety") == "safe", 60, "safety = safe")

    def wait_until_settled(self) -> None:
        self.wait_until_ready(*self.nodes)
        wait_until(lambda: self.get_status().get("settled"), 90, "settled = true")

    def make_client(self, gateway_name: str = "gateway-1", **config: Any) -> Any:
        return make_s3_client(f"http://{self.nodes[gateway_name].address}", self.key["access_key_id"],
                              self.key["secret_access_key"], **config)

    def put_objects(self, object_count: int) -> None:
        """Creates the bucket "photos" with the keys photo-0, photo-1 and so on."""
        client = self.make_client()
        client.create_bucket(Bucket="photos")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: client.put_object(Bucket="photos", Key=f"photo-{index}", Body=os.urandom(3000)),
                          range(object_count)))

    def send_put(self, gateway_name: str = "gateway-1") -> int:
        """Returns the HTTP status of one PUT to the bucket "photos"."""
        try:
            response = self.make_client(gateway_name).put_object(Bucket="photos", Key="probe", Body=b"probe")
        except botocore.exceptions.ClientError as error:
            response = error.response
        return response["ResponseMetadata"]["HTTPStatusCode"]


class ZonedDeployment(Deployment):
    """meta-N and data-N run on host-N. Hosts 1, 2, 3, 4, ... are in the zones 1, 2, 3, 1, ..."""

    def create_zoned_cluster(self, *init_flags: Any, data_count: int = 6) -> None:
        for number in (1, 2, 3):
            self.add_member(number)
        self.initialize_cluster("--partitions", 256, *init_flags)
        self.env["PHOTOSTORE_CLUSTER_ID"] = self.get_status()["cluster_id"]
        for number in range(1, data_count + 1):
            self.add_node(f"data-{number}", "data", **build_labels(number), log_dir=self.root / f"log-{number}", log_size="16MiB")
        for number in (1, 2):
            self.add_node(f"gateway-{number}", "gateway", zone=f"zone-{number}")
        self.wait_until_settled()

    def add_member(self, number: int) -> Node:
        return self.add_node(f"meta-{number}", "meta", **build_labels(number))


def build_labels(host_number: int) -> dict[str, str]:
    return {"host": f"host-{host_number}", "zone": f"zone-{(host_number - 1) % 3 + 1}"}


def fetch_url(url: str, timeout: float = 5) -> tuple[int, str]:
    """Returns the status and the body, or 0 and the text of a connection error."""
    try:
        with urllib.request.urlopen(url, timeout=timeout) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)
