"""A mirror that lags leaves the copy of a hidden or destroyed version public under its version ID.

Public photos are mirrored to buckets with versioning. While the destination's gateway is down (--control: it is up),
the source gets 5,000 other photos. One public photo is replaced and its version made private, one is replaced and its
version deleted, and one is deleted and uploaded again without versioning.
Expected: once the mirror has caught up, anonymous GETs of the three former copies get 403.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from deployment import fetch_url
from mirror import SITE_FLAGS, count_keys, get_mirror_status, start_mirror
from scenario import EXTRA_PORT, IS_CONTROL, get_error, report_result, wait_until

PATHS = ("photos/made-private", "photos/deleted-by-id", "plain/deleted")
OTHER_COUNT = 2500

with Cluster(*SITE_FLAGS) as source, Cluster(*SITE_FLAGS, base_port=EXTRA_PORT) as destination:
    client, target = source.make_client(), destination.make_client()

    def upload_others(prefix: str) -> None:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda index: client.put_object(Bucket="photos", Key=f"{prefix}{index}", Body=b"other"), range(OTHER_COUNT)))
        time.sleep(4)

    for bucket in "photos", "plain":
        client.create_bucket(Bucket=bucket)
        target.create_bucket(Bucket=bucket)
        target.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    start_mirror(source, destination.endpoints[0], destination.env, "photos", "plain")
    locations = [dict(zip(("Bucket", "Key"), path.split("/"))) for path in PATHS]
    versions = [client.put_object(**location, Body=b"first photo", ACL="public-read").get("VersionId") for location in locations]
    urls = [f"{destination.endpoints[0]}/{path}" for path in PATHS]
    wait_until(lambda: all(fetch_url(url)[0] == 200 for url in urls), 30, "the copies")
    version_urls = [f"{url}?versionId={target.head_object(**location)['VersionId']}" for url, location in zip(urls, locations)]
    if not IS_CONTROL:
        destination.kill("gateway-1")
    upload_others("a")
    for key in "made-private", "deleted-by-id":
        client.put_object(Bucket="photos", Key=key, Body=b"second photo")
    client.delete_object(Bucket="plain", Key="deleted")
    upload_others("b")
    client.put_object_acl(Bucket="photos", Key="made-private", VersionId=versions[0], ACL="private")
    client.delete_object(Bucket="photos", Key="deleted-by-id", VersionId=versions[1])
    client.put_object(Bucket="plain", Key="deleted", Body=b"second photo")
    time.sleep(3)
    if not IS_CONTROL:
        destination.start("gateway-1")
        wait_until(lambda: not get_error(target.head_bucket, Bucket="photos"), 30, "the gateway's start")
    wait_until(lambda: count_keys(target) == 2 * OTHER_COUNT + 2, 90, "the other copies")
    wait_until(lambda: not any(get_mirror_status(source)[field] for field in ("pending_changes", "failed_changes")),
               60, "an empty queue")
    time.sleep(5)
    answers = {path: fetch_url(url)[0] for path, url in zip(PATHS, version_urls)}
    report_result(200 in answers.values(), f"with an empty queue, anonymous GETs of the former copies get {answers}")
