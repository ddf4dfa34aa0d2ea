"""Three forms of `restore` call a version lost although a re-encryption has stored its bytes again.

A photo is in a backup and an archive. It is then re-encrypted (--control: it is not), and its first blob is collected.
Collection is off when it is deleted, so the disks keep its bytes.
Expected: neither `restore --dry-run`, `--revert` nor `--accept-loss --until` reports a loss.
"""
import time

from cluster import Cluster
from scenario import IS_CONTROL, mark_time, report_result, wait_until

with Cluster("--meta-nodes=1", "--data-nodes=3", "--gateways=1", "--partitions=16", "--gc-grace=4s") as cluster:
    client, backup, archive = cluster.make_client(), cluster.root / "backup", cluster.root / "archive"
    client.create_bucket(Bucket="photos")
    client.put_object(Bucket="photos", Key="photo", Body=b"photo")
    cluster.run("data-key", "rotate", check=True)
    cluster.run("backup", backup, check=True)
    follower = cluster.spawn("backup", "--follow", archive, log_name="archive.log")
    wait_until(lambda: any(archive.glob("chain-*/checkpoint-*")), 60, "the archive's first checkpoint")
    time.sleep(2)
    target_time = mark_time()
    if not IS_CONTROL:
        cluster.run_logged("data-key", "reencrypt", check=True)
    time.sleep(20)  # Several grace periods.
    assert client.get_object(Bucket="photos", Key="photo")["Body"].read() == b"photo"
    cluster.run("collection", "off", check=True)
    client.delete_object(Bucket="photos", Key="photo")

    reports_loss = {
        "--dry-run": "no bytes:" in cluster.run_logged("restore", backup, "--dry-run").stdout,
        "--revert": "lost\t" in cluster.run_logged("restore", "--revert", backup).stdout,
    }
    follower.terminate()
    follower.wait(60)
    cluster.replace_disks("meta-1")
    restore = cluster.run_logged("restore", archive, "--accept-loss", "--until", target_time, check=True)
    reports_loss["--accept-loss --until"] = "no bytes:" in restore.stdout
    report_result(any(reports_loss.values()), f"the photo is reported as lost: {reports_loss}")
