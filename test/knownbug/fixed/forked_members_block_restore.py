"""Members on two branches of the log, of which neither has a majority, elect no leader and refuse a restore.

All disks return to a snapshot, which forks the log. The second branch becomes longer and reaches a higher term, so that
no data node contradicts the first. Then meta-1 returns to the first branch, and meta-3 loses its disk (--control: all
three members lose their disks).
Expected: the cluster serves, or `photostore restore` succeeds.
"""
import shutil
import subprocess
import time

from cluster import MEMBERS, Cluster
from scenario import IS_CONTROL, get_error, report_result, wait_until

with Cluster("--data-nodes=3", "--gateways=1", "--partitions=16") as cluster:
    client, nodes = cluster.make_client(), (*MEMBERS, *cluster.list_node_names("data"))

    def save_disks(snapshot_name: str, *names: str) -> None:
        (cluster.root / snapshot_name).mkdir()
        subprocess.run(["cp", "-a", *map(cluster.get_node_directory, names), cluster.root / snapshot_name], check=True)

    def roll_back_disks(snapshot_name: str, *names: str) -> None:
        for directory in map(cluster.get_node_directory, names):
            shutil.rmtree(directory)
            subprocess.run(["cp", "-a", cluster.root / snapshot_name / directory.name, directory], check=True)

    def extend_log() -> None:
        cluster.start(*nodes, "gateway-1")
        for index in range(10):
            wait_until(lambda: not get_error(client.put_object, Bucket="photos", Key=f"photo-{index}", Body=b"photo"), 60, "a PUT")
        cluster.wait_until_recoverable()
        cluster.kill(*nodes, "gateway-1")

    client.create_bucket(Bucket="photos")
    cluster.wait_until_recoverable()
    cluster.kill(*nodes, "gateway-1")
    save_disks("common", *nodes)
    extend_log()
    save_disks("first-branch", "meta-1")
    roll_back_disks("common", *nodes)
    for _ in range(8):  # Each election adds a random number to the term.
        extend_log()

    roll_back_disks("first-branch", "meta-1")
    for name in MEMBERS if IS_CONTROL else ["meta-3"]:
        shutil.rmtree(cluster.get_node_directory(name))
    cluster.run_logged("dev", "start", "--dir", cluster.directory, *nodes, "gateway-1")
    time.sleep(30)
    print(cluster.get_status_text(), cluster.run("member", "list").stdout)
    if not get_error(client.head_object, Bucket="photos", Key="photo-0"):
        report_result(False, "the cluster serves")
    restore = cluster.run_logged("restore")
    report_result(restore.returncode != 0, f"the cluster does not serve, and restore exits with {restore.returncode}: "
                  + restore.stderr.strip().splitlines()[-1])
