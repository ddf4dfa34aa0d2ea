"""A large upload gets 503 if a change of tags and then a PUT overtake it, although the PUT alone does not cause that.

A client sends 30 MiB of an upload of 40 MiB to an existing key. The key's tags are set (--control: they are not), and
a small object is uploaded to it. The client then sends the rest.
Expected: 200 for the large upload, which the small object has replaced.
"""
import time

from cluster import Cluster
from raw_requests import build_request, connect_to_gateway, read_status
from scenario import IS_CONTROL, report_result

with Cluster("--meta-nodes=1", "--data-nodes=1", "--replicas=1", "--gateways=1") as cluster:
    client, location = cluster.make_client(), {"Bucket": "photos", "Key": "video"}
    client.create_bucket(Bucket="photos")
    client.put_object(**location, Body=b"old")
    other_client = cluster.make_client(0, *cluster.create_key("other", "photos"))
    request = build_request(cluster, "PUT", "/photos/video", bytes(40 << 20))
    with connect_to_gateway(cluster) as connection:
        connection.sendall(request[:30 << 20])
        time.sleep(1)
        if not IS_CONTROL:
            other_client.put_object_tagging(**location, Tagging={"TagSet": [{"Key": "album", "Value": "summer"}]})
        other_client.put_object(**location, Body=b"new")
        connection.sendall(request[30 << 20:])
        status = read_status(connection)
    report_result(status != 200, f"the large upload got {status}")
