"""An access key reads a photo in `salvaged-photos` that the policy of `photos` denies to every key.

The key may read all buckets. `restore --revert` (--control: no restore) saves the photo, which is newer than the backup.
Expected: the key can read the photo in neither bucket.
"""
import json

from cluster import Cluster
from scenario import IS_CONTROL, get_error, report_result

POLICY = {"Version": "2012-10-17", "Statement": [
    {"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/private/*"}]}

with Cluster("--meta-nodes=1", "--data-nodes=3", "--gateways=1", "--partitions=16") as cluster:
    client, reader = cluster.make_client(), cluster.make_client(0, *cluster.create_key("reader", "*"))
    client.create_bucket(Bucket="photos")
    client.put_bucket_policy(Bucket="photos", Policy=json.dumps(POLICY))
    cluster.run("collection", "off", check=True)
    cluster.run("backup", cluster.root / "backup", check=True)
    client.put_object(Bucket="photos", Key="private/photo", Body=b"photo")
    assert "AccessDenied" in (get_error(reader.get_object, Bucket="photos", Key="private/photo") or "")
    if not IS_CONTROL:
        cluster.run_logged("restore", "--revert", cluster.root / "backup", check=True)
    error = get_error(reader.get_object, Bucket="salvaged-photos", Key="private/photo")
    report_result(error is None, f"the GET of the denied photo in salvaged-photos: {error or 'succeeds'}")
