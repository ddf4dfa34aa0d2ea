"""A leader that gets half of its CPU time keeps its role beside healthy followers, and PUTs take much longer.

The leader (--control: a follower) is stopped for 30 ms of every 60, as by a busy host. It needs an idle machine.
Expected: after 8 s, another member leads, or the median PUT takes at most twice as long as before.
"""
import os
import signal
import statistics
import threading
import time
from typing import Any

from cluster import Cluster
from scenario import IS_CONTROL, report_result

SLICE_SECONDS = 0.03


def measure_put_ms(client: Any, seconds: float) -> float:
    """Returns the median of PUTs whose starts are spread over the cycle of stops."""
    durations, end = [], time.monotonic() + seconds
    while (start := time.monotonic()) < end:
        client.put_object(Bucket="photos", Key=f"photo-{start}", Body=b"photo")
        durations.append(1000 * (time.monotonic() - start))
        time.sleep(0.007 * (len(durations) % 9))
    return statistics.median(durations)


def starve_process(pid: int, is_done: threading.Event) -> None:
    while not is_done.wait(SLICE_SECONDS):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(SLICE_SECONDS)
        os.kill(pid, signal.SIGCONT)


with Cluster("--data-nodes=3", "--gateways=1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    healthy_ms = measure_put_ms(client, 5)
    leader = cluster.get_status()["leader"]
    target = next(name for name in ("meta-1", "meta-2") if name != leader) if IS_CONTROL else leader
    is_done = threading.Event()
    thread = threading.Thread(target=starve_process, args=(cluster.get_process(target)["pid"], is_done))
    thread.start()
    try:
        measure_put_ms(client, 8)
        starved_ms = measure_put_ms(client, 10)
        final_leader = cluster.get_status()["leader"]
    finally:
        is_done.set()
        thread.join()
    report_result(final_leader == target and starved_ms > 2 * healthy_ms,
                  f"the median PUT went from {healthy_ms:.1f} to {starved_ms:.1f} ms with {target} starved, "
                  f"and the leader is {final_leader}")
