"""`undo` cannot take back a public ACL of a photo whose tags were changed eight times before.

In a bucket with versioning, a tag of a private photo changes eight times (--control: seven). Some seconds later, a key
with --deny-destroy makes the photo public. `undo` returns to a time between the two.
Expected: the photo is private.
"""
from cluster import Cluster
from deployment import fetch_url
from erasure import mark_time
from scenario import IS_CONTROL, report_result

TARGET = {"Bucket": "photos", "Key": "a.jpg"}

with Cluster("--meta-nodes=1", "--data-nodes=3", "--gateways=1") as cluster:
    owner = cluster.make_client()
    owner.create_bucket(Bucket="photos")
    owner.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    application = cluster.make_client(0, *cluster.create_key("application", "photos", "--deny-destroy"))
    owner.put_object(**TARGET, Body=b"private photo", Tagging="step=0")
    for step in range(1, 8 if IS_CONTROL else 9):
        owner.put_object_tagging(**TARGET, Tagging={"TagSet": [{"Key": "step", "Value": str(step)}]})
    undo_time = mark_time()
    application.put_object_acl(**TARGET, ACL="public-read")
    exit_status = cluster.run_logged("undo", "photos", "--to", undo_time).returncode
    anonymous_status, _ = fetch_url(f"{cluster.endpoints[0]}/photos/a.jpg")
    report_result(anonymous_status == 200, f"undo exited with {exit_status}, and an anonymous GET gets {anonymous_status}")
