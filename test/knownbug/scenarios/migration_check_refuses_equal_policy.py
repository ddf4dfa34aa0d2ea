"""`check-migration` reports every published photo although both stores were given the same bucket policy.

The policy allows reads with one aws:Referer, given as a string (--control: as a list of one string). MinIO returns
every condition value as a list. Both stores get the same photo. It needs minio.
Expected: the exit status 0.
"""
import json

from cluster import Cluster
from minio_server import MINIO_ENDPOINT, MINIO_PASSWORD, MINIO_USER, start_minio
from scenario import IS_CONTROL, report_result

REFERER = "https://example.com/*"
POLICY = json.dumps({"Version": "2012-10-17", "Statement": [{
    "Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/public/*",
    "Condition": {"StringLike": {"aws:Referer": [REFERER] if IS_CONTROL else REFERER}}}]})

with Cluster("--meta-nodes=1", "--data-nodes=3", "--gateways=1") as cluster:
    cluster.make_client().create_bucket(Bucket="photos")
    for client in start_minio(cluster), cluster.make_client():
        client.put_bucket_policy(Bucket="photos", Policy=POLICY)
        client.put_object(Bucket="photos", Key="public/a.jpg", Body=b"photo", ContentType="image/jpeg")
    configuration_path, unlisted_path = cluster.root / "rclone.conf", cluster.root / "unlisted.txt"
    configuration_path.write_text(
        f"[old]\ntype = s3\nprovider = Minio\nendpoint = {MINIO_ENDPOINT}\n"
        f"access_key_id = {MINIO_USER}\nsecret_access_key = {MINIO_PASSWORD}\n"
        f"[new]\ntype = s3\nprovider = Other\nendpoint = {cluster.endpoints[0]}\n"
        f"access_key_id = {cluster.env['AWS_ACCESS_KEY_ID']}\nsecret_access_key = {cluster.env['AWS_SECRET_ACCESS_KEY']}\n")
    unlisted_path.write_text("")
    cluster.env["RCLONE_CONFIG"] = str(configuration_path)
    result = cluster.run_logged("check-migration", "--dir", cluster.root / "check", "--unlisted-keys", unlisted_path,
                                "old:photos", "new:photos")
    assert result.returncode in (0, 1), result.stderr
    report_result(result.returncode == 1, f"check-migration exited with {result.returncode}: {result.stderr[:200]}")
