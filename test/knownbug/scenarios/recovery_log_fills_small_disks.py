"""Segments of the recovery log fill small disks for good, because the checkpoint that releases them needs space.

Three data nodes have --capacity=150MiB (--control: 600MiB). A client deletes 200,000 absent keys of 1,000 bytes, and
nine grace periods pass.
Expected: the store, which has no object, takes an upload.
"""
import random
import time

from cluster import Cluster
from connection import Connection, create_bucket, encode_deletes, time_request
from scenario import IS_CONTROL, report_result

CAPACITY = "600MiB" if IS_CONTROL else "150MiB"

with Cluster("--data-nodes=3", "--gateways=1", "--gc-grace=10s", f"--node-flag=data:--capacity={CAPACITY}") as cluster:
    create_bucket(cluster, "photos")
    connection = Connection(cluster)
    for _ in range(200):
        body = encode_deletes([random.randbytes(500).hex() for _ in range(1000)])
        connection.require_success("POST", "/photos", {"delete": ""}, body)
    # A rotation makes a checkpoint due at once, as its age does after 24 h.
    cluster.run("data-key", "rotate", check=True)
    time.sleep(90)
    print("\n".join(line for line in cluster.get_status_text().splitlines()
                    if line.startswith(("Writes", "Data nodes", "Space", "Recovery", "!", "  Next"))))
    print(cluster.run("bucket", "list").stdout)
    outcome = time_request(connection, "PUT", "/photos/photo", body=b"x" * 1000)
    report_result(not outcome.startswith("2xx"), f"90 s after the last request, a PUT to the empty store got {outcome}")
