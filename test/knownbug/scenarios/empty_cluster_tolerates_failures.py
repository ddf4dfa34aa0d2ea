"""A cluster without a data node reports "Tolerates 2 more data node failures".

`photostore status` runs after `init` (--control: after the start of three data nodes).
Expected: it tolerates no more failures than it has data nodes.
"""
import re

from deployment import Deployment
from scenario import IS_CONTROL, report_result

with Deployment() as deployment:
    data_node_count = 3 if IS_CONTROL else 0
    deployment.create_metadata_group("--partitions", 256)
    for number in range(1, data_node_count + 1):
        deployment.add_node(f"data-{number}", "data", host=f"host-{number}")
    if data_node_count:
        deployment.wait_until_settled()
    match = re.search(r"Tolerates +(\d+) more data node", deployment.run_logged("status").stdout)
    tolerated_count = int(match.group(1)) if match else 0
    report_result(tolerated_count > data_node_count,
                  f"with {data_node_count} data nodes, the status tolerates {tolerated_count} failures")
