"""Without --trusted-proxy, a client's own X-Forwarded-For makes its late write count as that of another client.

A client signs a PUT with that header (--control: without it), deletes the key 3 s later, and then sends the PUT.
Expected: the PUT gets 503, and the key stays deleted.
"""
import time

from cluster import Cluster
from raw_requests import build_request, send_request
from scenario import IS_CONTROL, report_result

with Cluster("--meta-nodes=1", "--data-nodes=1", "--replicas=1", "--gateways=1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    headers = {} if IS_CONTROL else {"X-Forwarded-For": "192.0.2.1"}
    late_put = build_request(cluster, "PUT", "/photos/photo", b"photo", headers=headers)
    time.sleep(3)
    client.delete_object(Bucket="photos", Key="photo")
    status = send_request(cluster, late_put)
    key_count = client.list_objects_v2(Bucket="photos")["KeyCount"]
    report_result(key_count > 0, f"the late PUT gets {status}, and the bucket has {key_count} objects")
