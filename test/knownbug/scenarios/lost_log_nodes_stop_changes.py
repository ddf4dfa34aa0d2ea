"""The loss of the log nodes stops all changes for the repair delay, although enough other data nodes run.

Six data nodes store one replica, and four of them are log nodes. Those are killed (--control: one of them).
Expected: a DELETE succeeds within 45 s.
"""
import time

from cluster import Cluster
from scenario import IS_CONTROL, get_error, report_result

with Cluster("--data-nodes=6", "--replicas=1", "--partitions=64", "--gateways=1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    cluster.wait_until_recoverable()
    names = [node["name"] for node in cluster.get_status()["log_nodes"]["nodes"]]
    assert len(names) == 4, f"the log nodes are {names}, expected 4"
    cluster.kill(*names[:1 if IS_CONTROL else 4])
    deadline = time.monotonic() + 45
    while (error := get_error(client.delete_object, Bucket="photos", Key="photo")) and time.monotonic() < deadline:
        time.sleep(1)
    report_result(bool(error),
                  f"the status has {cluster.get_status_line('Writes')!r}, and the last DELETE's error is {error}")
