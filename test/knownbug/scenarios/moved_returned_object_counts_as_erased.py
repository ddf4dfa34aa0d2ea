"""`check-erased` certifies a deleted photo that `restore --revert` has brought back, once a client has moved it.

The photo is deleted, returns, and is moved to another key (--control: it stays).
Expected: check-erased exits with 1 for as long as a GET returns the photo.
"""
import time

from cluster import Cluster
from scenario import IS_CONTROL, mark_time, report_result

with Cluster("--meta-nodes=1", "--data-nodes=3", "--gateways=1", "--partitions=16", "--gc-grace=4s",
             "--node-flag=meta:--erasure-interval=1s") as cluster:
    client, key = cluster.make_client(), "photo"
    client.create_bucket(Bucket="photos")
    cluster.run("collection", "off", check=True)
    client.put_object(Bucket="photos", Key=key, Body=b"photo")
    cluster.run("backup", cluster.root / "backup", check=True)
    client.delete_object(Bucket="photos", Key=key)
    deleted_at = mark_time()
    cluster.run_logged("restore", "--revert", cluster.root / "backup", check=True)
    cluster.run("collection", "on", check=True)
    if not IS_CONTROL:
        client.copy_object(Bucket="photos", Key="moved", CopySource=f"photos/{key}")
        client.delete_object(Bucket="photos", Key=key)
        key = "moved"

    arguments = ("check-erased", "--before", deleted_at, "--versions-gone", mark_time(), "--no-backups")
    deadline = time.monotonic() + 90
    while cluster.run(*arguments).returncode and time.monotonic() < deadline:
        time.sleep(2)
    exit_status = cluster.run_logged(*arguments).returncode
    assert client.get_object(Bucket="photos", Key=key)["Body"].read() == b"photo"
    report_result(exit_status == 0, f"check-erased exits with {exit_status}, and the key {key} has the deleted photo")
