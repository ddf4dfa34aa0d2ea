"""The status says SAFE and tolerates one more metadata failure while a member can never catch up.

Three members have disks of 700 MiB, of which the index takes 280 MiB. One follower is down during many overwrites
(--control: few), and then has no room for the snapshot. The leader is killed. It needs root and 2 GB of disk space.
Expected: the cluster survives that failure, or the status has not called it tolerated.
"""
import base64
import random
import time
from collections.abc import Callable

from cluster import MEMBERS
from connection import Connection, create_bucket, run_clients, time_request
from loop_cluster import LoopCluster
from scenario import IS_CONTROL, report_result

CLIENT_COUNT, OBJECTS_PER_CLIENT = 8, 4200

with LoopCluster("--data-nodes=3", "--gateways=1", "--node-flag=meta:--reserve=32MiB", "--node-flag=meta:--memory=512MiB") as cluster:
    cluster.kill(*MEMBERS)
    for name in MEMBERS:
        cluster.mount_loop_device(cluster.get_node_directory(name), 700)
    cluster.start(*MEMBERS)
    create_bucket(cluster, "photos")

    def write_objects(request_count: int, key_count: int) -> None:
        """Writes empty objects with 8,000 bytes of headers, which makes the index large in little time."""
        def make_writer(client_index: int) -> Callable[[int], tuple[int, bytes]]:
            connection = Connection(cluster)

            def put_object(index: int) -> tuple[int, bytes]:
                text = base64.b64encode(random.randbytes(6000)).decode()
                headers = {"x-amz-meta-exif": text[:2000], "content-disposition": text[2000:]}
                return connection.send_request("PUT", f"/photos/{index % key_count:06}-{client_index}", headers=headers)
            return put_object

        outcomes = run_clients(CLIENT_COUNT, 200, make_writer, request_count)
        if outcomes["2xx"] < 0.99 * CLIENT_COUNT * request_count:
            raise RuntimeError(f"expected {CLIENT_COUNT * request_count} successful PUTs, got {dict(outcomes)}")

    def find_member(role: str) -> str:
        return next(line.split()[0] for line in cluster.run("member", "list").stdout.splitlines() if role in line)

    write_objects(OBJECTS_PER_CLIENT, OBJECTS_PER_CLIENT)
    follower = find_member("follower")
    cluster.kill(follower)
    write_objects(100 if IS_CONTROL else 1600, 10)
    time.sleep(5)
    cluster.run("dev", "start", "--dir", cluster.directory, follower)
    time.sleep(30)
    status_lines = [line for line in cluster.get_status_text().splitlines() if line.startswith(("Safety", "Tolerates", "Metadata", "!"))]
    print("\n".join(status_lines), cluster.run("member", "list").stdout, sep="\n")
    print("".join((cluster.directory / "logs" / f"{follower}.log").read_text().splitlines(True)[-2:]))
    claims_tolerance = any("1 more metadata node failure" in line for line in status_lines)

    cluster.kill(find_member("leader"))
    time.sleep(20)
    connection = Connection(cluster)
    outcomes = {
        "PUT": time_request(connection, "PUT", "/photos/probe", body=b"x"),
        "GET": time_request(connection, "GET", "/photos/000100-0"),
        "ListObjects": time_request(connection, "GET", "/photos"),
    }
    print(outcomes)
    failed_operations = [operation for operation, outcome in outcomes.items() if not outcome.startswith("2xx")]
    report_result(claims_tolerance and bool(failed_operations),
                  f"the status tolerated a metadata node failure: {claims_tolerance}; failed 20 s after one: {failed_operations}")
