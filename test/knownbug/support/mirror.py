"""Runs a mirror between two small clusters."""
import subprocess
from typing import Any

from cluster import Cluster
from scenario import wait_until

SITE_FLAGS = ("--meta-nodes=1", "--data-nodes=3", "--gateways=1")


def start_mirror(source: Cluster, endpoint: str, credentials: dict[str, str], *buckets: str,
                 directory: str = "queue") -> subprocess.Popen[Any]:
    """Returns once the mirror has compared every key. credentials has the variables of the destination's access key."""
    variables = {name: credentials[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")}
    log_path = source.root / f"{directory}.log"
    process = source.spawn("mirror", "--to", endpoint, "--dir", source.root / directory, *buckets,
                           log_name=log_path.name, **variables)
    wait_until(lambda: "compared every key" in log_path.read_text(), 60, "the mirror's first comparison")
    return process


def get_mirror_status(source: Cluster, directory: str = "queue") -> dict[str, Any]:
    return next(mirror for mirror in source.get_status()["mirrors"] if mirror["dir"].endswith(directory))
