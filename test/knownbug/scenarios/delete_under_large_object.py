"""A DeleteObjects of old versions below a large multipart object stalls the members and gets 503.

A key has 1,000 versions of one byte, and then one of 3,000 parts (--control: a small one). One request deletes the old
versions, while another access key writes and reads. It needs 16 GB in TMPDIR.
Expected: the request succeeds, and the members stay within --memory.
"""
import re
import threading
import time
from collections import Counter

from cluster import MEMBERS, Cluster
from connection import Connection, create_bucket, describe_response
from large_object import upload_object
from scenario import IS_CONTROL, report_result
from usage import get_cpu_seconds, get_memory_mib

PART_COUNT, MEMORY_MIB = 3000, 512


def put_versions(key: str) -> list[str]:
    connection = Connection(cluster)
    for _ in range(1000):
        connection.require_success("PUT", f"/videos/{key}", body=b"x")
    return re.findall(r"<VersionId>(.*?)</VersionId>",
                      connection.require_success("GET", "/videos", {"versions": "", "prefix": key}).decode())


def get_member_usage() -> tuple[float, int]:
    """Returns the CPU seconds of all members, and the highest peak RSS in MiB."""
    pids = [cluster.get_process(name)["pid"] for name in MEMBERS]
    return sum(map(get_cpu_seconds, pids)), max(map(get_memory_mib, pids))


def delete_versions(key: str) -> tuple[bool, str]:
    """Returns whether the bug shows, and a summary."""
    is_stopped, outcomes, latencies = threading.Event(), Counter(), [0.0]

    def run_other_client(index: int) -> None:
        connection = Connection(cluster, 0, access_key, secret_key)
        for _ in range(1000):
            start_time = time.monotonic()
            request = ("GET", "/other/photo") if index % 2 else ("PUT", f"/other/{index}", None, b"x")
            outcomes[describe_response(*connection.send_request(*request))] += 1
            latencies.append(time.monotonic() - start_time)
            if is_stopped.wait(0.1):
                return

    clients = [threading.Thread(target=run_other_client, args=(index,), daemon=True) for index in range(6)]
    for client in clients:
        client.start()
    objects = "".join(f"<Object><Key>{key}</Key><VersionId>{version}</VersionId></Object>" for version in versions[key])
    (earlier_cpu_seconds, _), start_time = get_member_usage(), time.monotonic()
    connection = Connection(cluster, timeout=100)
    status, body = connection.send_request("POST", "/videos", {"delete": ""}, f"<Delete>{objects}</Delete>".encode())
    duration = time.monotonic() - start_time
    time.sleep(2)
    is_stopped.set()
    for client in clients:
        client.join()
    cpu_seconds, peak_mib = get_member_usage()
    deleted_count = body.count(b"<Deleted>")
    print(f"{key}: {describe_response(status, body)}; other key: {dict(outcomes)}")
    return deleted_count < 1000 or peak_mib > 1.1 * MEMORY_MIB, (
        f"DeleteObjects got {status} after {duration:.1f} s and confirmed {deleted_count} of 1000 versions; the members used "
        f"{cpu_seconds - earlier_cpu_seconds:.0f} CPU seconds and up to {peak_mib} of {MEMORY_MIB} MiB; another key waited up to "
        f"{max(latencies):.1f} s, and {outcomes.total() - outcomes['2xx']} of its {outcomes.total()} requests failed")


with Cluster("--data-nodes=3", "--gateways=1", "--replicas=1", f"--node-flag=meta:--memory={MEMORY_MIB}MiB") as cluster:
    client = cluster.make_client()
    for bucket in ("videos", "other"):
        create_bucket(cluster, bucket)
    client.put_bucket_versioning(Bucket="videos", VersioningConfiguration={"Status": "Enabled"})
    access_key, secret_key = cluster.create_key("other", "other")
    client.put_object(Bucket="other", Key="photo", Body=b"x")
    versions = {key: put_versions(key) for key in ("small", "large")}
    client.put_object(Bucket="videos", Key="small", Body=b"x")
    upload_object(cluster, "videos", "large", PART_COUNT)
    time.sleep(3)
    report_result(*delete_versions("small" if IS_CONTROL else "large"))
