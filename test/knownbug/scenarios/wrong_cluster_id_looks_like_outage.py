"""With a wrong cluster ID, the status reports an outage of a cluster that serves.

`photostore status` runs with the cluster's ID, of which one digit is changed (--control: none).
Expected: it does not call the writes refused.
"""
from cluster import Cluster
from scenario import IS_CONTROL, report_result

with Cluster("--meta-nodes=1", "--data-nodes=1", "--replicas=1", "--gateways=1") as cluster:
    cluster_id = cluster.get_status()["cluster_id"]
    if not IS_CONTROL:
        cluster.env["PHOTOSTORE_CLUSTER_ID"] = cluster_id[:-1] + ("2" if cluster_id.endswith("1") else "1")
    output = cluster.run_logged("status").stdout
    cluster.make_client().create_bucket(Bucket="photos")
    report_result("REFUSED" in output, f"a write succeeded, and the status is {output[:200]!r}")
