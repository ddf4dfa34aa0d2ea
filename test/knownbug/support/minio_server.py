"""Runs MinIO beside a cluster."""
import os
import subprocess
from typing import Any

from cluster import Cluster
from process_group import make_s3_client
from scenario import EXTRA_PORT, get_error, wait_until

MINIO_USER, MINIO_PASSWORD, MINIO_ENDPOINT = "scenario", "scenario-secret", f"http://127.0.0.1:{EXTRA_PORT}"


def start_minio(cluster: Cluster) -> Any:
    """Returns a client of the server, which has the bucket "photos"."""
    variables = {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_ROOT_USER": MINIO_USER,
                 "MINIO_ROOT_PASSWORD": MINIO_PASSWORD, "HOME": str(cluster.root)}
    command = ["minio", "server", cluster.root / "minio", "--address", f"127.0.0.1:{EXTRA_PORT}"]
    cluster.children.append(subprocess.Popen(command, env=os.environ | variables, stdout=subprocess.DEVNULL))
    client = make_s3_client(MINIO_ENDPOINT, MINIO_USER, MINIO_PASSWORD)
    wait_until(lambda: not get_error(client.create_bucket, Bucket="photos"), 60, "the start of MinIO")
    return client
