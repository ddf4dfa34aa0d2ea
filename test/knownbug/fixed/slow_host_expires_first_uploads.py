"""After a suspension, a lifecycle rule deletes the first uploads through a host with a slow clock within seconds.

A bucket expires objects after 7 days. All machines are suspended for 10 days. Each has the right clock when it resumes,
except that of meta-1, gateway-1 and a client. That client uploads for 3 s at once (--control: 4 s later). Then another
client uploads through gateway-2. It needs root on x86-64.
Expected: each upload gets 503, or its object stays.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from cluster import Cluster
from process_clock import set_client_clock_offset, set_clock_offset
from scenario import IS_CONTROL, get_error, report_result

SUSPENSION_SECONDS = 10 * 86400
SLOW_NODES = ("meta-1", "gateway-1")


def suspend_and_resume_hosts() -> None:
    """The machine's clock stands for the slow one. No process runs while the offsets are set, so little uptime passes."""
    names = [process["name"] for process in cluster.get_processes()]
    for name in names:
        cluster.send_signal(name, signal.SIGSTOP)
    time.sleep(0.05)
    with mock.patch.object(os, "kill"), mock.patch.object(time, "sleep"):
        for name in set(names) - set(SLOW_NODES):
            set_clock_offset(cluster.get_process(name)["pid"], SUSPENSION_SECONDS)
    for name in names:
        cluster.send_signal(name, signal.SIGCONT)


def upload_objects(writer: int) -> list[str]:
    keys, deadline = [], time.monotonic() + 3
    while time.monotonic() < deadline:
        key = f"photo-{writer}-{len(keys)}"
        if not get_error(slow_client.put_object, Bucket="photos", Key=key, Body=b"photo"):
            keys.append(key)
        time.sleep(0.05)
    return keys


with Cluster("--data-nodes", "3", "--partitions", "64", "--gc-grace", "16s") as cluster:
    slow_client, right_client = cluster.make_client(0), cluster.make_client(1)
    slow_client.create_bucket(Bucket="photos")
    rule = {"ID": "expire", "Status": "Enabled", "Filter": {"Prefix": ""}, "Expiration": {"Days": 7}}
    slow_client.put_bucket_lifecycle_configuration(Bucket="photos", LifecycleConfiguration={"Rules": [rule]})
    time.sleep(3)
    suspend_and_resume_hosts()
    time.sleep(4 if IS_CONTROL else 0)
    with ThreadPoolExecutor(4) as pool:
        keys = [key for writer_keys in pool.map(upload_objects, range(4)) for key in writer_keys]
    set_client_clock_offset(SUSPENSION_SECONDS)
    right_client.put_object(Bucket="photos", Key="other", Body=b"other")
    time.sleep(15)
    lost_keys = [key for key in keys if "(404)" in (get_error(right_client.head_object, Bucket="photos", Key=key) or "")]
    report_result(bool(lost_keys),
                  f"under a rule of 7 days, {len(lost_keys)} of {len(keys)} acknowledged uploads get 404 within 20 s")
