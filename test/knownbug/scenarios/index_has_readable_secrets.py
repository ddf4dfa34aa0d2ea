"""The index is not encrypted, so a metadata disk yields the secret access keys. The scenario has no control.

Expected: no file of a member has the secret of a new access key.
"""
from cluster import Cluster
from scenario import report_result

with Cluster("--meta-nodes=1", "--data-nodes=1", "--replicas=1", "--gateways=1") as cluster:
    _, secret_key = cluster.create_key("application", "photos")
    cluster.kill("meta-1")
    names = [path.name for path in cluster.get_node_directory("meta-1").rglob("*")
             if path.is_file() and secret_key.encode() in path.read_bytes()]
    report_result(bool(names), f"the files with the secret access key are {names}")
