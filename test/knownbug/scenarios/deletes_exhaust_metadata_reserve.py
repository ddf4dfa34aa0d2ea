"""Deletes use up the reserve of the metadata disks, and the members exit.

Other files leave 505 MiB on three metadata disks (--control: 1,200 MiB), whose --reserve has the smallest default,
512 MiB. Up to 900,000 absent keys are deleted. It needs root and 4.2 GB of disk space.
Expected: every member keeps running.
"""
import os
import random
import shutil
import time

from cluster import MEMBERS
from connection import Connection, create_bucket
from loop_cluster import LoopCluster
from scenario import IS_CONTROL, report_result

FREE_BYTES = (1200 if IS_CONTROL else 505) << 20

with LoopCluster("--data-nodes=3", "--gateways=1", "--partitions=16", "--node-flag=meta:--reserve=512MiB") as cluster:
    cluster.kill(*MEMBERS)
    for name in MEMBERS:
        cluster.mount_loop_device(cluster.get_node_directory(name), 1400)
    cluster.start(*MEMBERS)
    create_bucket(cluster, "photos")
    for mount_point in cluster.mount_points:
        with open(mount_point / "other-file", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(mount_point).free - FREE_BYTES))
    time.sleep(3)

    connection, deadline = Connection(cluster), time.monotonic() + 180
    for _ in range(900):
        objects = "".join(f"<Object><Key>{random.randbytes(8).hex()}</Key></Object>" for _ in range(1000))
        connection.send_request("POST", "/photos", {"delete": ""}, f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode())
        stopped_names = [name for name in MEMBERS if not cluster.is_running(name)]
        if stopped_names or time.monotonic() > deadline:
            break
    report_result(bool(stopped_names), f"these members have exited: {stopped_names}")
