"""Uploads within the usable space fill small disks in unequal racks, and the cluster then stays DEGRADED.

Racks of 6, 3, 2 and 1 disks of 32 MiB get uploads for 99% of their usable space (--control: 70%). With 96%, only some
runs show it.
Expected: the status is SAFE within a minute after the last upload.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from scenario import IS_CONTROL, get_error, report_result, wait_until

PHOTO_SIZE = 100_000
RACK_FLAGS = [f"--node-flag=data-{number}:--rack={rack}" for number, rack in enumerate("aaaaaabbbccd", 1)]

with Cluster("--meta-nodes=1", "--data-nodes=12", "--gateways=1", "--node-flag=data:--capacity=32MiB",
             "--node-flag=data:--weight=1", *RACK_FLAGS) as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    wait_until(lambda: cluster.get_status().get("settled"), 90, "settled = true")
    photo_count = int((0.7 if IS_CONTROL else 0.99) * cluster.get_status()["space"]["usable_bytes"] / 3 / PHOTO_SIZE)
    with ThreadPoolExecutor(16) as pool:
        errors = list(pool.map(lambda index: get_error(client.put_object, Bucket="photos", Key=f"photo-{index}",
                                                       Body=os.urandom(PHOTO_SIZE)), range(photo_count)))
    time.sleep(60)
    print(cluster.get_status_text())
    safety = cluster.get_status()["safety"]
    report_result(safety != "safe", f"the safety is {safety} a minute after {errors.count(None)} of {photo_count} uploads")
