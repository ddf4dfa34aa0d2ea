"""At a MinIO bucket with versioning, every delete of a mirror counts as failed for ever.

A bucket without versioning is mirrored to one with versioning (--control: without). Five photos are uploaded, copied
and deleted. It needs minio.
Expected: 35 s later, the status has no pending or failed change.
"""
import os
import subprocess
import time

from cluster import Cluster
from mirror import SITE_FLAGS, count_keys, get_mirror_status, start_mirror
from process_group import make_s3_client
from scenario import EXTRA_PORT, IS_CONTROL, get_error, report_result, wait_until

USER, PASSWORD, ENDPOINT = "mirror-test", "mirror-test-secret", f"http://127.0.0.1:{EXTRA_PORT}"
KEYS = [f"photo-{index}.jpg" for index in range(5)]

with Cluster(*SITE_FLAGS) as source:
    variables = {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": PASSWORD,
                 "HOME": str(source.root)}
    source.children.append(subprocess.Popen(["minio", "server", source.root / "minio", "--address", f"127.0.0.1:{EXTRA_PORT}"],
                                            env=os.environ | variables, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    client, target = source.make_client(), make_s3_client(ENDPOINT, USER, PASSWORD)
    client.create_bucket(Bucket="photos")
    wait_until(lambda: not get_error(target.create_bucket, Bucket="photos"), 60, "the start of MinIO")
    if not IS_CONTROL:
        target.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    start_mirror(source, ENDPOINT, {"AWS_ACCESS_KEY_ID": USER, "AWS_SECRET_ACCESS_KEY": PASSWORD}, "photos")
    for key in KEYS:
        client.put_object(Bucket="photos", Key=key, Body=os.urandom(1000))
    wait_until(lambda: count_keys(target) == len(KEYS), 30, "the copies")
    for key in KEYS:
        client.delete_object(Bucket="photos", Key=key)
    wait_until(lambda: count_keys(target) == 0, 30, "the deletes")
    time.sleep(35)
    mirror = get_mirror_status(source)
    report_result(mirror["failed_changes"] + mirror["pending_changes"] > 0,
                  f"the mirror has {mirror['failed_changes']} failed and {mirror['pending_changes']} pending changes")
