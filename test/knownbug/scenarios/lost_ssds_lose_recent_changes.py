"""If the index and every --log-dir are lost together, no restore has the changes since the last segment.

Every data node has a log directory (--control: none). A client uploads 20 objects. 10 s later, the metadata disks and
the log directories are lost, as when one SSD of each host holds both. The data disks stay.
Expected: a restore lists all 20 objects.
"""
import shutil
import time

from cluster import MEMBERS, Cluster
from scenario import IS_CONTROL, get_error, report_result, wait_until

with Cluster("--data-nodes=3", "--partitions=64", "--gateways=1", *([] if IS_CONTROL else ["--log-size=64MiB"])) as cluster:
    client, data_nodes = cluster.make_client(), cluster.list_node_names("data")
    client.create_bucket(Bucket="photos")
    wait_until(cluster.is_reported_recoverable, 60, "the first checkpoint")
    cluster.wait_until_recoverable()
    for index in range(20):
        client.put_object(Bucket="photos", Key=f"photo-{index}", Body=b"photo")
    time.sleep(10)
    cluster.kill(*MEMBERS, *data_nodes)
    for directory in cluster.directory.glob("ssd/*"):
        shutil.rmtree(directory)
    cluster.replace_disks(*MEMBERS)
    cluster.start(*data_nodes)
    if cluster.run_logged("restore").returncode:
        cluster.run_logged("restore", "--accept-loss", "--open", check=True)
    time.sleep(5)
    has_bucket = not get_error(client.head_bucket, Bucket="photos")
    key_count = client.list_objects_v2(Bucket="photos")["KeyCount"] if has_bucket else 0
    report_result(key_count < 20, f"{key_count} of 20 acknowledged objects are listed")
