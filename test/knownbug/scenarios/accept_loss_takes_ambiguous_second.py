"""`restore --accept-loss --until` accepts the listed time of a photo, and restores an index without that photo.

A listing omits the milliseconds, so its time precedes the upload. The command gets that time (--control: the next
second).
Expected: it refuses the time, as `restore --until` does, or the photo is listed afterwards.
"""
import datetime
import time

from cluster import Cluster
from scenario import IS_CONTROL, report_result, wait_until

with Cluster("--meta-nodes=1", "--data-nodes=3", "--gateways=1", "--partitions=16") as cluster:
    client, archive = cluster.make_client(), cluster.root / "archive"
    client.create_bucket(Bucket="photos")
    follower = cluster.spawn("backup", "--follow", archive, log_name="archive.log")
    wait_until(lambda: any(archive.glob("chain-*/checkpoint-*")), 60, "the archive's first checkpoint")
    time.sleep(2.3 - time.time() % 1)
    client.put_object(Bucket="photos", Key="photo", Body=b"photo")
    listed_time = client.list_objects_v2(Bucket="photos")["Contents"][0]["LastModified"]
    target_time = (listed_time + datetime.timedelta(seconds=int(IS_CONTROL))).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(2)
    client.create_bucket(Bucket="later")  # The archived log then passes the target time.
    time.sleep(3)
    follower.terminate()
    follower.wait(60)

    cluster.replace_disks("meta-1")
    restore = cluster.run_logged("restore", archive, "--accept-loss", "--open", "--until", target_time)
    if restore.returncode:
        assert target_time[:-1] in restore.stderr, "the restore has failed for another reason"
        report_result(False, "the restore refuses the time")
    time.sleep(3)
    key_count = client.list_objects_v2(Bucket="photos")["KeyCount"]
    report_result(key_count == 0, f"the photo was listed at {listed_time}, and the index of {target_time} has {key_count} keys")
