"""`fsck` calls the copies of former owners orphans, although they are kept because a new owner is down.

While collection is off, a fourth data node joins and receives its share. It is killed (--control: it is not), and
collection is turned on.
Expected: `photostore fsck` finds no orphan.
"""
import json
import time

from cluster import Cluster
from scenario import IS_CONTROL, report_result, wait_until

with Cluster("--data-nodes=3", "--partitions=64", "--gateways=1", "--gc-grace=4s") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    for index in range(100):
        client.put_object(Bucket="photos", Key=f"photo-{index}", Body=b"photo")
    cluster.run("collection", "off", check=True)
    cluster.run("dev", "add", "--dir", cluster.directory, "--data-nodes=1", check=True)
    time.sleep(5)
    wait_until(lambda: cluster.get_status().get("settled"), 120, "the end of the join")
    if not IS_CONTROL:
        cluster.kill("data-4")
    time.sleep(4)
    cluster.run("collection", "on", "--force", check=True)
    time.sleep(20)
    result = json.loads(cluster.run("fsck", "--json", "--max-findings=1").stdout)
    print(result)
    report_result(result["orphans"] > 0, f"fsck counts {result['orphans']} orphans")
