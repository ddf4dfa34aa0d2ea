"""`check-erased` exits with 0 although `restore --until` has put a removed tag back.

In a bucket with versioning (--control: without), a photo gets a tag, which is then removed. `restore --until` returns
to the time between, and the archive is removed.
Expected: `check-erased` for a time after the removal fails, because the photo has the tag.
"""
import datetime
import shutil
import time

from cluster import Cluster
from scenario import IS_CONTROL, report_result, wait_until

TARGET = {"Bucket": "photos", "Key": "users/1234/a.jpg"}
ERASURE_FLAGS = ("--gc-grace=2s", "--node-flag=meta:--erasure-interval=2s")


def mark_time() -> str:
    """Returns a time that is 1.2 s away from every earlier and later request."""
    time.sleep(1.2)
    marked_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(1.2)
    return marked_time


with Cluster("--meta-nodes=1", "--data-nodes=3", "--gateways=1", *ERASURE_FLAGS) as cluster:
    client, archive = cluster.make_client(), cluster.root / "archive"
    cluster.spawn("backup", "--follow", archive, log_name="archive.log")
    wait_until(lambda: "wrote a checkpoint" in (cluster.root / "archive.log").read_text(), 60, "the first checkpoint")
    time.sleep(1.2)
    client.create_bucket(Bucket="photos")
    if not IS_CONTROL:
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    client.put_object(**TARGET, Body=b"photo")
    client.put_object_tagging(**TARGET, Tagging={"TagSet": [{"Key": "location", "Value": "home"}]})
    until = mark_time()
    client.delete_object_tagging(**TARGET)
    before = mark_time()
    cluster.run_logged("restore", archive, "--until", until, check=True)
    cluster.children[0].kill()
    shutil.rmtree(archive)
    gone_at, deadline = mark_time(), time.monotonic() + 40
    arguments = ("check-erased", "--before", before, "--no-backups", "--versions-gone", gone_at)
    while (result := cluster.run(*arguments)).returncode and time.monotonic() < deadline:
        time.sleep(1)
    print(result.stdout)
    tags = client.get_object_tagging(**TARGET)["TagSet"]
    report_result(result.returncode == 0 and bool(tags),
                  f"check-erased exited with {result.returncode}, and the photo has the tags {tags}")
