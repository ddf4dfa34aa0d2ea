"""Behind a proxy, a retransmitted DELETE that is still on time by its date destroys a later upload.

A client signs a DELETE on an open connection to nginx, and gives up. After 0.5 s another client uploads the key. The DELETE
arrives without its FIN 0.8 s after its date (--control: 2 s). It needs nginx.
Expected: the DELETE gets 503, and the upload stays.
"""
import socket
import time

from cluster import Cluster
from nginx import PROXY_PORT, start_nginx
from raw_requests import build_request, read_status
from scenario import IS_CONTROL, report_result

with Cluster("--meta-nodes=1", "--data-nodes=3", "--gateways=2", "--https") as cluster:
    addresses = [cluster.get_process(name)["address"] for name in ("gateway-1", "gateway-2")]
    client = start_nginx(cluster, addresses, extra_listen_address="127.0.0.2")
    client.create_bucket(Bucket="photos")
    client.put_object(Bucket="photos", Key="photo", Body=b"old")
    with socket.create_connection(("127.0.0.2", PROXY_PORT), timeout=20) as connection:
        time.sleep(1.02 - time.time() % 1)
        deletion, signed_at = build_request(cluster, "DELETE", "/photos/photo"), time.monotonic()
        time.sleep(0.5)
        cluster.make_client().put_object(Bucket="photos", Key="photo", Body=b"new")
        time.sleep(max(0, signed_at + (2 if IS_CONTROL else 0.8) - time.monotonic()))
        connection.sendall(deletion)
        status = read_status(connection)
    key_count = client.list_objects_v2(Bucket="photos")["KeyCount"]
    report_result(key_count == 0, f"the abandoned DELETE gets {status}, and the bucket has {key_count} objects")
