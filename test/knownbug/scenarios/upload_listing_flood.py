"""One access key's ListMultipartUploads calls unseat the leader and fail the requests of another key.

1,000 multipart uploads have 12 KB of headers, metadata and tags each (--control: none, which gives the same responses).
64 clients list them for 30 s.
Expected: no request of the other key fails.
"""
from collections.abc import Callable

from cluster import Cluster
from connection import Connection, create_bucket, run_clients
from flood import run_flood
from scenario import IS_CONTROL, report_result

HEADERS = {} if IS_CONTROL else {
    "x-amz-meta-exif": "m" * 2000,
    "content-disposition": "d" * 6000,
    "x-amz-tagging": "&".join(f"{index}{'k' * 127}={'v' * 256}" for index in range(10)),
}

with Cluster("--data-nodes=3", "--gateways=1") as cluster:
    create_bucket(cluster, "photos")
    create_bucket(cluster, "other")

    def make_creator(client_index: int) -> Callable[[int], tuple[int, bytes]]:
        connection = Connection(cluster)
        return lambda index: connection.send_request("POST", f"/photos/{client_index}-{index}", {"uploads": ""}, headers=HEADERS)

    print("CreateMultipartUpload:", dict(run_clients(8, 60, make_creator, 125)))
    failed_count, summary = run_flood(cluster, "/photos", {"uploads": ""}, client_count=64, duration=30)
    report_result(failed_count > 0, summary)
