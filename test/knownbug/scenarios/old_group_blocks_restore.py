"""Members on disks from before a restore never fence themselves if the data nodes have new ports.

The members' directories are copied. After a restore and some uploads, every process is killed. The members start on the
copies, and each data node on a new port (--control: on its former one), as it does without --listen.
Expected: the members fence themselves, and the next `photostore restore` succeeds.
"""
import shutil
import signal
import subprocess
import time

from cluster import MEMBERS, Cluster
from scenario import EXTRA_PORT, IS_CONTROL, report_result

DATA_NODES = ("data-1", "data-2", "data-3")

with Cluster("--data-nodes", "3", "--partitions", "64", "--gateways", "1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    cluster.wait_until_recoverable()
    for name in MEMBERS:
        cluster.send_signal(name, signal.SIGSTOP)
    time.sleep(0.2)
    for name in MEMBERS:
        subprocess.run(["cp", "-a", cluster.get_node_directory(name), cluster.root / name], check=True)
    cluster.replace_disks(*MEMBERS)
    cluster.run("restore", check=True)
    for index in range(50):
        client.put_object(Bucket="photos", Key=f"photo-{index}", Body=b"photo")
    cluster.wait_until_recoverable()

    cluster.kill(*MEMBERS, *DATA_NODES, "gateway-1")
    for name in MEMBERS:
        shutil.rmtree(cluster.get_node_directory(name))
        (cluster.root / name).rename(cluster.get_node_directory(name))
    cluster.start(*MEMBERS, "gateway-1")
    for index, name in enumerate(DATA_NODES):
        address = cluster.get_process(name)["address"] if IS_CONTROL else f"127.0.0.1:{EXTRA_PORT + index}"
        cluster.spawn("data", "--name", name, "--host", name, "--dir", cluster.get_node_directory(name), "--listen", address,
                      log_name=f"{name}.log")
    time.sleep(20)
    assert all(child.poll() is None for child in cluster.children), "a data node has exited"
    status = cluster.get_status_text()
    print(status)
    restore = cluster.run("restore")
    message = restore.stdout.strip() or restore.stderr.strip().splitlines()[-1]
    advice = "member confirm" if "photostore member confirm" in status else "a restore"
    report_result(restore.returncode != 0,
                  f"the status advises {advice}, and restore exits with {restore.returncode}: {message[:160]}")
