"""Slow disks in one of three zones delay every upload, although the other zones have three healthy disks. It needs strace.

Each sync of the two data nodes in zone 1 (--control: of one of them) takes SYNC_DELAY seconds more.
Expected: after 20 s, most uploads take less than that.
"""
import statistics
import subprocess
import time

from deployment import ZonedDeployment
from scenario import IS_CONTROL, report_result

SYNC_DELAY = 1

with ZonedDeployment() as deployment:
    deployment.create_zoned_cluster()
    deployment.put_objects(20)
    for name in ["data-1"] if IS_CONTROL else ["data-1", "data-4"]:
        deployment.children.insert(0, subprocess.Popen([
            "strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
            "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY}s", "-p", str(deployment.processes[name].pid)]))

    def measure_put() -> float:
        started_at = time.monotonic()
        client.put_object(Bucket="photos", Key="probe", Body=str(started_at).encode())
        return time.monotonic() - started_at

    client, deadline = deployment.make_client(), time.monotonic() + 20
    while time.monotonic() < deadline:
        measure_put()
    assert all(child.poll() is None for child in deployment.children), "strace or a node has exited"
    latency = statistics.median(measure_put() for _ in range(15))
    report_result(latency >= SYNC_DELAY, f"the median PUT takes {latency:.3f} s")
