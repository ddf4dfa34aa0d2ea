"""Lifecycle rules within the documented limits take the members above the smallest --memory, 512 MiB.

Buckets get documents of 1,000 rules until the store refuses one at 256 MiB in total (--control: 64 documents).
Expected: no member's peak RSS is more than 10% above --memory.
"""
import time

from cluster import Cluster
from connection import Connection, create_bucket, describe_response
from scenario import IS_CONTROL, report_result
from usage import get_cpu_seconds, get_memory_mib

RULES = "".join(f"<Rule><ID>{index}</ID><Filter><Prefix>{index:0850}</Prefix></Filter><Status>Enabled</Status>"
                "<Expiration><Days>30</Days></Expiration></Rule>" for index in range(1000))
DOCUMENT = f"<LifecycleConfiguration>{RULES}</LifecycleConfiguration>".encode()
IDLE_SECONDS = 20

with Cluster("--data-nodes=3", "--gateways=1", "--node-flag=meta:--memory=512MiB") as cluster:
    create_bucket(cluster, "photos")
    connection, stored_count, deadline = Connection(cluster), 0, time.monotonic() + 300
    for index in range(64 if IS_CONTROL else 400):
        connection.send_request("PUT", f"/bucket-{index}")
        status, body = connection.send_request("PUT", f"/bucket-{index}", {"lifecycle": ""}, DOCUMENT)
        stored_count += status == 200
        if status == 400 or time.monotonic() > deadline:
            break
    print(f"{stored_count} documents are stored; the last request got {describe_response(status, body)}")
    pids = [process["pid"] for process in cluster.get_processes() if process["role"] == "meta"]
    time.sleep(15)
    start_cpu_seconds = [get_cpu_seconds(pid) for pid in pids]
    time.sleep(IDLE_SECONDS)
    idle_cores = [round((get_cpu_seconds(pid) - start) / IDLE_SECONDS, 2) for pid, start in zip(pids, start_cpu_seconds)]
    peaks_mib, idle_mib = [get_memory_mib(pid) for pid in pids], [get_memory_mib(pid, "VmRSS") for pid in pids]
    report_result(max(peaks_mib) > 1.1 * 512,
                  f"with --memory=512MiB the members peaked at {peaks_mib} MiB; "
                  f"without clients they use {idle_mib} MiB and {idle_cores} cores")
