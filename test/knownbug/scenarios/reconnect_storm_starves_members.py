"""Hundreds of data nodes reconnect to members that share their one busy core, and the group does not recover.

Three members and 250 data nodes are confined to one core. The members are stopped for 12 s, so that every connection times out
(--control: they are not stopped, and keep all cores). It needs 4 GiB of memory.
Expected: within 40 s, the status lists every data node as up.
"""
import os
import signal
import time

from cluster import MEMBERS, Cluster
from scenario import IS_CONTROL, report_result

DATA_PROCESS_COUNT, RECOVERY_SECONDS = 250, 40


def count_up_nodes(cluster: Cluster) -> int:
    return sum(node["state"] == "up" for node in cluster.get_status().get("data_nodes", []))


with Cluster(f"--data-nodes={DATA_PROCESS_COUNT}", "--gateways=1") as cluster:
    if not IS_CONTROL:
        core = min(os.sched_getaffinity(0))
        for process in cluster.get_processes():
            for thread in os.listdir(f"/proc/{process['pid']}/task"):
                os.sched_setaffinity(int(thread), {core})
        for number, seconds in ((signal.SIGSTOP, 12), (signal.SIGCONT, 5)):
            for name in MEMBERS:
                cluster.send_signal(name, number)
            time.sleep(seconds)
    deadline = time.monotonic() + RECOVERY_SECONDS - 5
    while (up_count := count_up_nodes(cluster)) < DATA_PROCESS_COUNT and time.monotonic() < deadline:
        time.sleep(1)
    report_result(up_count < DATA_PROCESS_COUNT, f"the status lists {up_count} of {DATA_PROCESS_COUNT} data nodes as up")
