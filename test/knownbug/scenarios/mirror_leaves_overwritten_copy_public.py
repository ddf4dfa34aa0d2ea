"""A photo that is overwritten by a private one stays public at a versioned mirror, under its version ID.

The source has no versioning, so the overwrite destroys the public photo there. The destination has it (--control: it
does not).
Expected: an anonymous client can read the former photo at neither site.
"""
from cluster import Cluster
from deployment import fetch_url
from mirror import SITE_FLAGS, get_mirror_status, start_mirror
from scenario import EXTRA_PORT, IS_CONTROL, report_result, wait_until

with Cluster(*SITE_FLAGS) as source, Cluster(*SITE_FLAGS, base_port=EXTRA_PORT) as destination:
    source_client, destination_client = source.make_client(), destination.make_client()
    for client in source_client, destination_client:
        client.create_bucket(Bucket="photos")
    if not IS_CONTROL:
        destination_client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    start_mirror(source, destination.endpoints[0], destination.env, "photos")

    url = f"{destination.endpoints[0]}/photos/photo"
    source_client.put_object(Bucket="photos", Key="photo", Body=b"public", ACL="public-read")
    wait_until(lambda: fetch_url(url)[0] == 200, 30, "the public copy")
    version_id = destination_client.head_object(Bucket="photos", Key="photo").get("VersionId", "null")
    source_client.put_object(Bucket="photos", Key="photo", Body=b"private")
    wait_until(lambda: fetch_url(url)[0] == 403, 30, "the private copy")
    wait_until(lambda: not get_mirror_status(source)["pending_changes"], 30, "the end of the mirror's changes")
    status, _ = fetch_url(f"{url}?versionId={version_id}")
    report_result(status == 200, f"an anonymous GET of the former version at the destination gets {status}")
