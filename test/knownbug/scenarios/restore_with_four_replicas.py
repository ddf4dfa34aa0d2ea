"""With four replicas on five data nodes, a restore does not tolerate the loss of three.

Three data nodes are killed (--control: two), every metadata disk is replaced, and `photostore restore` runs.
Expected: the exact index, since every object still has a copy.
"""
from cluster import MEMBERS, Cluster
from scenario import IS_CONTROL, report_result

with Cluster("--data-nodes", "5", "--replicas", "4", "--partitions", "64", "--gateways", "1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    client.put_object(Bucket="photos", Key="photo", Body=b"photo")
    cluster.wait_until_recoverable()
    cluster.kill(*("data-1", "data-2", "data-3")[:2 if IS_CONTROL else 3])
    cluster.replace_disks(*MEMBERS)
    restore = cluster.run("restore")
    message = restore.stdout.strip() or restore.stderr.strip().splitlines()[-1]
    report_result(restore.returncode != 0, f"restore exits with {restore.returncode}: {message[:220]}")
