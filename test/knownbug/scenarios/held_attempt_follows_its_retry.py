"""The held first attempt of an SDK call takes effect after its second attempt has been answered, in two cases.

First, attempt 2 of a PUT gets 200. Another host deletes the object and its bucket, and creates the bucket again
(--control: it deletes only the object). Then attempt 1 arrives.
Second, attempt 2 of a copy with x-amz-copy-source-if-match gets 412 (--control: 200). The source gets that ETag again,
and the destination gets new content. Then attempt 1 arrives.
Expected: attempt 1 gets 503 and has no effect.
"""
import time

from cluster import Cluster
from raw_requests import build_request, send_request
from scenario import IS_CONTROL, report_result


def build_attempt(cluster: Cluster, number: int, path: str, body: bytes, headers: dict[str, str]) -> bytes:
    sdk_headers = {"amz-sdk-invocation-id": path, "amz-sdk-request": f"attempt={number}; max=3", "X-Forwarded-For": "192.0.2.1"}
    return build_request(cluster, "PUT", path, body, headers=headers | sdk_headers)


with Cluster("--data-nodes", "3", "--partitions", "64", "--gateways", "1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="first")
    held_put = build_attempt(cluster, 1, "/first/photo", b"photo", {})
    assert send_request(cluster, build_attempt(cluster, 2, "/first/photo", b"photo", {})) == 200
    client.delete_object(Bucket="first", Key="photo")
    if not IS_CONTROL:
        client.delete_bucket(Bucket="first")
        client.create_bucket(Bucket="first")
    time.sleep(3)
    put_status = send_request(cluster, held_put)
    key_count = client.list_objects_v2(Bucket="first")["KeyCount"]

    client.create_bucket(Bucket="second")
    etag = client.put_object(Bucket="second", Key="source", Body=b"source")["ETag"]
    copy_headers = {"x-amz-copy-source": "second/source", "x-amz-copy-source-if-match": etag}
    held_copy = build_attempt(cluster, 1, "/second/destination", b"", copy_headers)
    if not IS_CONTROL:
        client.put_object(Bucket="second", Key="source", Body=b"edited")
    retry_status = send_request(cluster, build_attempt(cluster, 2, "/second/destination", b"", copy_headers))
    client.put_object(Bucket="second", Key="source", Body=b"source")
    client.put_object(Bucket="second", Key="destination", Body=b"later PUT")
    time.sleep(3)
    copy_status = send_request(cluster, held_copy)
    content = client.get_object(Bucket="second", Key="destination")["Body"].read()

    report_result(key_count > 0 or content != b"later PUT",
                  f"the held PUT gets {put_status} and leaves {key_count} objects; after its retry's {retry_status}, the held copy "
                  f"gets {copy_status} and leaves the content {content!r}")
