"""After `restore --accept-loss` with two of three data nodes down, the failure of the third stops all changes.

The two nodes are down during the restore (--control: they run). The third is then killed, and the two start.
Expected: a DELETE succeeds, since two of three data nodes run.
"""
import time

from cluster import Cluster
from scenario import IS_CONTROL, get_error, report_result

with Cluster("--meta-nodes=1", "--data-nodes=3", "--gateways=1", "--partitions=16") as cluster:
    client, stopped_nodes = cluster.make_client(), () if IS_CONTROL else ("data-1", "data-2")

    def delete_object() -> str | None:
        return get_error(client.delete_object, Bucket="photos", Key="photo")

    client.create_bucket(Bucket="photos")
    cluster.wait_until_recoverable()
    cluster.run("backup", cluster.root / "backup", check=True)
    cluster.kill(*stopped_nodes)
    cluster.replace_disks("meta-1")
    cluster.run_logged("restore", cluster.root / "backup", "--accept-loss", "--open", check=True)
    time.sleep(15)
    print("DELETE after the restore:", delete_object() or "succeeds", cluster.get_status_text(), sep="\n")

    cluster.kill("data-3")
    if stopped_nodes:
        cluster.start(*stopped_nodes)
    deadline = time.monotonic() + 30
    while (error := delete_object()) and time.monotonic() < deadline:
        time.sleep(1)
    print(cluster.get_status_text())
    report_result(error is not None, f"a DELETE within 30 s of the failure of data-3: {error or 'succeeds'}")
