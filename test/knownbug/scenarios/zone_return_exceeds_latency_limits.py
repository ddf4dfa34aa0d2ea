"""Requests exceed their latency limits while a zone returns whose processes have little CPU time.

A zone with two of five members and 20 of 60 data nodes is killed under 500 requests/s. It restarts on one core
(--control: it stays down). It needs an idle machine.
Expected: from the restart on, each second has a p99 of at most 50 ms for GET and 250 ms for PUT.
"""
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from scenario import IS_CONTROL, report_result

WORKLOAD = ("bench", "--json", "--photos=15000", "--seed=1", "--sizes=1KiB")
LIMITS_MS, RETURN_SECOND = {"get": 50, "put": 250}, 12

with Cluster("--meta-nodes=5", "--data-nodes=60", "--gateways=2", "--zones=3", "--partitions=65536") as cluster:
    cluster.env["S3_ENDPOINTS"] = cluster.endpoints[1]
    cluster.wait_until_recoverable()
    cluster.run("member", "transfer", "meta-2", check=True)
    cluster.run(*WORKLOAD, "--preload-only", check=True)
    zone = cluster.list_node_names("meta")[::3] + cluster.list_node_names("data")[::3]
    with ThreadPoolExecutor() as pool:
        start_time = time.monotonic()
        load = pool.submit(cluster.run, *WORKLOAD, "--skip-preload", "--rate=500", "--warmup=0s", "--duration=28s")
        time.sleep(2)
        cluster.kill(*zone)
        time.sleep(max(0, start_time + RETURN_SECOND - time.monotonic()))
        if not IS_CONTROL:
            os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
            cluster.start(*zone)
        series = json.loads(load.result().stdout)["summary"]["series"][RETURN_SECOND:]
    worst_ms = {name: round(max(second.get(name, {}).get("p99_ms", 0) for second in series)) for name in LIMITS_MS}
    report_result(any(worst_ms[name] > limit for name, limit in LIMITS_MS.items()), f"the worst p99 was {worst_ms} ms")
