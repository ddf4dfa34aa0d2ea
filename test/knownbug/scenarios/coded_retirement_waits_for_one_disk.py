"""One disk over 90% stops the retirement of a node with fragments, although ten other nodes are nearly empty.

13 hosts store coded photos (--control: replicated ones). data-1 restarts with a capacity that leaves 7% free, and
data-13 is retired.
Expected: the retirement ends within 60 s.
"""
import subprocess
import time

from coded_deployment import CodedDeployment
from scenario import IS_CONTROL, report_result

with CodedDeployment() as cluster:
    cluster.create_topology([{"host": f"host-{number}", "weight": 1} for number in range(1, 14)])
    cluster.put_photos("photo-", 420, "STANDARD" if IS_CONTROL else "STANDARD_IA")
    cluster.code_objects()
    cluster.wait_until_settled()
    time.sleep(8)
    node = next(node for node in cluster.get_status()["data_nodes"] if node["name"] == "data-1")
    cluster.restart("data-1", capacity=int((node["capacity_bytes"] - node["free_bytes"]) / 0.93))
    time.sleep(3)
    print(cluster.run("node", "retire", "data-13", check=True).stdout, flush=True)
    try:
        is_finished = cluster.run("node", "retire", "data-13", "--wait", timeout=60).returncode == 0
    except subprocess.TimeoutExpired:
        is_finished = False
    print(cluster.get_status_text(), cluster.run("node", "list").stdout)
    movement = cluster.get_status()["movement"]
    report_result(not is_finished,
                  f"the retirement has finished: {is_finished}; {movement.get('space_wait_count', 0)} partitions wait for space")
