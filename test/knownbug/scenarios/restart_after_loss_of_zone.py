"""With two zones, the restart of a member at the loss of one zone stops all service.

Each zone has three data nodes in three racks, a member and a gateway. A third zone has the third member. Every process
of zone a is killed, and the member of zone b restarts (--control: it does not).
Expected: a GET succeeds within 45 s.
"""
import time

from cluster import Cluster
from scenario import IS_CONTROL, get_error, report_result

NAMES_BY_ZONE = {
    "a": ("meta-1", "gateway-1", "data-1", "data-2", "data-3"),
    "b": ("meta-2", "gateway-2", "data-4", "data-5", "data-6"),
    "c": ("meta-3",),
}
zone_flags = [f"--node-flag={name}:--zone={zone}" for zone, names in NAMES_BY_ZONE.items() for name in names]

with Cluster("--data-nodes=6", "--partitions=64", "--gateways=2", *zone_flags) as cluster:
    client = cluster.make_client(1)
    client.create_bucket(Bucket="photos")
    client.put_object(Bucket="photos", Key="photo", Body=b"photo")
    cluster.wait_until_recoverable()
    cluster.kill(*NAMES_BY_ZONE["a"])
    if not IS_CONTROL:
        cluster.kill("meta-2")
        cluster.start("meta-2")
    deadline = time.monotonic() + 45
    while (error := get_error(client.get_object, Bucket="photos", Key="photo")) and time.monotonic() < deadline:
        time.sleep(1)
    print(cluster.get_status_text())
    report_result(bool(error), f"the last GET's error is {error}")
