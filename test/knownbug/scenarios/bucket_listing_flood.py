"""One access key's ListBuckets calls unseat the leader and fail the requests of another key.

The cluster has 10,000 buckets. 600 clients send ListBuckets with max-buckets=1 for 30 s (--control: ListObjects for
pages of 1,000 keys).
Expected: no request of the other key fails.
"""
from collections.abc import Callable

from cluster import Cluster
from connection import Connection, create_bucket, run_clients
from flood import run_flood
from scenario import IS_CONTROL, report_result

with Cluster("--data-nodes=3", "--gateways=1") as cluster:
    create_bucket(cluster, "other")
    create_bucket(cluster, "photos")

    def make_bucket_creator(client_index: int) -> Callable[[int], tuple[int, bytes]]:
        connection = Connection(cluster)
        return lambda index: connection.send_request("PUT", f"/customer-photos-{client_index:04}-{index:020}")

    def make_writer(client_index: int) -> Callable[[int], tuple[int, bytes]]:
        connection = Connection(cluster)
        return lambda index: connection.send_request("PUT", f"/photos/photo-{client_index:04}-{index:020}", body=b"x")

    print("CreateBucket:", dict(run_clients(42, 120, make_bucket_creator, 238)))
    print("PutObject:", dict(run_clients(8, 60, make_writer, 125)))
    path, query = ("/photos", {"list-type": "2"}) if IS_CONTROL else ("/", {"max-buckets": "1"})
    failed_count, summary = run_flood(cluster, path, query, client_count=600, duration=30)
    report_result(failed_count > 0, summary)
