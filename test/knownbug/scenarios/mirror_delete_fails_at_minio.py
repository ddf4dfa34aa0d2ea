"""At a MinIO bucket with versioning, every delete of a mirror counts as failed for ever.

A bucket without versioning is mirrored to one with versioning (--control: without). Five photos are uploaded, copied
and deleted. It needs minio.
Expected: 35 s later, the status has no pending or failed change.
"""
import os
import time

from cluster import Cluster
from minio_server import MINIO_ENDPOINT, MINIO_PASSWORD, MINIO_USER, start_minio
from mirror import SITE_FLAGS, count_keys, get_mirror_status, start_mirror
from scenario import IS_CONTROL, report_result, wait_until

KEYS = [f"photo-{index}.jpg" for index in range(5)]

with Cluster(*SITE_FLAGS) as source:
    client, target = source.make_client(), start_minio(source)
    client.create_bucket(Bucket="photos")
    if not IS_CONTROL:
        target.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    start_mirror(source, MINIO_ENDPOINT, {"AWS_ACCESS_KEY_ID": MINIO_USER, "AWS_SECRET_ACCESS_KEY": MINIO_PASSWORD}, "photos")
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
