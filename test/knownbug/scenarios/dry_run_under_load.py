"""`restore --dry-run` starts again without end if the index takes longer to build than a segment to fill.

The cluster has 150,000 objects and the smallest --log-size. The command runs beside 1,000 uploads a second (--control:
reads).
Expected: it ends within 40 s.
"""
import subprocess
import time

from cluster import Cluster
from scenario import IS_CONTROL, report_result

with Cluster("--data-nodes", "3", "--gateways", "1", "--log-size", "16MiB") as cluster:
    cluster.run("bench", "--preload-only", "--photos", 150_000, "--sizes", "100B", check=True)
    cluster.run("data-key", "rotate", "--now", check=True)  # This causes a checkpoint.
    time.sleep(8)
    started_at = time.monotonic()
    cluster.run_logged("restore", "--dry-run", check=True)
    idle_seconds = time.monotonic() - started_at

    load = cluster.spawn("bench", "--photos", 100, "--sizes", "100B", "--mix", "get:1" if IS_CONTROL else "put:1", "--rate", 1000,
                         "--duration", "100s", log_name="bench.log")
    time.sleep(3)
    started_at = time.monotonic()
    command = cluster.spawn("restore", "--dry-run", log_name="restore.log")
    try:
        command.wait(40)
    except subprocess.TimeoutExpired:
        pass
    loaded_seconds, loaded_status = time.monotonic() - started_at, command.returncode
    load.kill()
    command.wait(60)
    print((cluster.root / "restore.log").read_text())
    report_result(loaded_status != 0,
                  f"the dry run took {idle_seconds:.0f} s on the idle cluster; under load its exit status was {loaded_status} "
                  f"after {loaded_seconds:.0f} s, and {command.returncode} after the load had stopped")
