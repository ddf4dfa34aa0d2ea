"""`finish-restore` never ends if a stripe has lost more fragments than it has parity.

It waits for the stripe groups before it turns collection on, and their rewrite waits for collection. Nine hosts store
coded photos (6+2). The metadata disk and three data disks (--control: two) are replaced, and `restore --accept-loss`
runs.
Expected: `finish-restore` exits with 0 within 120 s.
"""
import shutil
import subprocess
import time

from coded_deployment import CodedDeployment
from scenario import IS_CONTROL, report_result

with CodedDeployment() as cluster:
    cluster.create_topology([{"host": f"host-{number}"} for number in range(1, 10)])
    cluster.put_photos("photo-", 60, "STANDARD_IA")
    cluster.code_objects()
    cluster.run("backup", cluster.root / "backup", check=True)
    lost_names = ["meta-1", "data-1", "data-2"] + ([] if IS_CONTROL else ["data-3"])
    cluster.kill(*lost_names)
    for name in lost_names:
        shutil.rmtree(cluster.nodes[name].directory)
        cluster.start(name)
    time.sleep(2)
    cluster.run("restore", "--accept-loss", "--open", cluster.root / "backup", check=True)
    try:
        exit_status = cluster.run("finish-restore", timeout=120).returncode
    except subprocess.TimeoutExpired:
        exit_status = None
    print(cluster.get_status_text())
    report_result(exit_status != 0, f"after up to 120 s, the exit status of finish-restore is {exit_status}")
