"""Bulk deletes on healthy disks outrun the segments of the recovery log, so the tail files wrap and leave a gap.

Six clients send DeleteObjects of 1,000 keys of 1,000 bytes, for 90 s or until the status reports a gap (--control: one
client, twice a second). A PUT is acknowledged, and all metadata disks are lost.
Expected: `photostore restore` returns every acknowledged change.
"""
import random
import shutil
import threading
import time
from collections import Counter

from cluster import MEMBERS, Cluster
from connection import Connection, create_bucket, describe_response, encode_deletes, time_request
from scenario import IS_CONTROL, report_result, wait_until

KEY_SIZE, MAX_LOAD_SECONDS, MAX_REQUESTS_PER_CLIENT = 1000, 90, 120

with Cluster("--data-nodes=4", "--gateways=1", "--log-size=1GiB") as cluster:
    create_bucket(cluster, "photos")
    wait_until(cluster.is_reported_recoverable, 60, "the first checkpoint")
    is_stopped, outcomes = threading.Event(), Counter()

    def delete_keys() -> None:
        connection = Connection(cluster)
        for _ in range(MAX_REQUESTS_PER_CLIENT):
            body = encode_deletes([random.randbytes(KEY_SIZE // 2).hex() for _ in range(1000)])
            outcomes[describe_response(*connection.send_request("POST", "/photos", {"delete": ""}, body))] += 1
            if is_stopped.wait(0.5 if IS_CONTROL else 0):
                return

    clients = [threading.Thread(target=delete_keys, daemon=True) for _ in range(1 if IS_CONTROL else 6)]
    for client in clients:
        client.start()
    start_time, has_gap = time.monotonic(), False
    while not has_gap and time.monotonic() - start_time < MAX_LOAD_SECONDS and any(client.is_alive() for client in clients):
        time.sleep(0.5)
        has_gap = "the recovery log has a gap" in cluster.get_status_text()
    print(f"after {time.monotonic() - start_time:.0f} s, the status reports a gap: {has_gap}; DeleteObjects: {dict(outcomes)}")
    Connection(cluster).require_success("PUT", "/photos/last", body=b"acknowledged")
    cluster.kill(*MEMBERS)
    is_stopped.set()
    for name in MEMBERS:
        shutil.rmtree(cluster.get_node_directory(name))
    cluster.run("dev", "start", "--dir", cluster.directory, *MEMBERS)
    result = cluster.run("restore", timeout=240)
    print("restore:", result.stdout.strip() or result.stderr.strip()[-400:])
    outcome = time_request(Connection(cluster), "GET", "/photos/last")
    report_result(result.returncode != 0 or not outcome.startswith("2xx"),
                  f"restore exited with {result.returncode}, and the GET of the acknowledged object got {outcome[:3]}")
