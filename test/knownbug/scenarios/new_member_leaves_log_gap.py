"""A member whose disk was replaced leaves a gap in the recovery log when it leads, and the status does not notice.

While two of three data nodes are stopped, a follower gets an empty disk (--control: it keeps its disk) and becomes the
leader. The data nodes return, a client uploads 20 objects, and all metadata disks are lost.
Expected: `photostore restore` returns every acknowledged change.
"""
import time

from cluster import MEMBERS, Cluster
from scenario import IS_CONTROL, get_error, report_result, wait_until

with Cluster("--data-nodes", "3", "--partitions", "64", "--gateways", "1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    cluster.wait_until_recoverable()
    follower = next(name for name in MEMBERS if name != cluster.get_status()["leader"])

    cluster.kill("data-1", "data-2")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.replace_disks(follower)
        time.sleep(1)
    wait_until(lambda: cluster.run("member", "transfer", follower).returncode == 0, 60, "the transfer of leadership")
    cluster.start("data-1", "data-2")
    cluster.wait_until_recoverable()

    keys = [f"photo-{index:02}" for index in range(20)]
    for key in keys:
        client.put_object(Bucket="photos", Key=key, Body=b"photo")
    time.sleep(20)
    recovery_line = cluster.get_status_line("Recovery")
    cluster.replace_disks(*MEMBERS)
    exit_status = cluster.run_logged("restore").returncode
    if exit_status:
        cluster.run("restore", "--accept-loss", "--open", check=True)
    time.sleep(5)
    has_bucket = not get_error(client.head_bucket, Bucket="photos")
    key_count = client.list_objects_v2(Bucket="photos")["KeyCount"] if has_bucket else 0
    report_result(exit_status != 0 or key_count < len(keys),
                  f"after {recovery_line!r}, restore exits with {exit_status}, "
                  f"and {key_count} of {len(keys)} acknowledged objects are listed")
