"""A held PUT revives a deleted object if its client's clock is fast by about the time for which it was held.

The client's clock is 5 s fast (--control: it is right). It signs a PUT, and 3 s later a DELETE of the key, which is
acknowledged. A proxy forwards the PUT 5.1 s after it was signed.
Expected: the held PUT gets 503, and the key stays deleted.
"""
import time

from cluster import Cluster
from raw_requests import build_request, send_request
from scenario import IS_CONTROL, report_result

CLOCK_OFFSET = 0 if IS_CONTROL else 5

with Cluster("--data-nodes", "3", "--partitions", "64", "--gateways", "1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    time.sleep(1.05 - time.time() % 1)
    held_put = build_request(cluster, "PUT", "/photos/photo", b"photo", CLOCK_OFFSET)
    signed_at = time.monotonic()
    time.sleep(3)
    assert send_request(cluster, build_request(cluster, "DELETE", "/photos/photo", b"", CLOCK_OFFSET)) == 204
    time.sleep(max(0, signed_at + 5.1 - time.monotonic()))
    status = send_request(cluster, held_put)
    key_count = client.list_objects_v2(Bucket="photos")["KeyCount"]
    report_result(key_count > 0,
                  f"after the client's DELETE, its abandoned PUT gets {status}, and the bucket has {key_count} objects")
