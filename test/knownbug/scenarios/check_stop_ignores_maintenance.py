"""`node check-stop` announces a repair after the repair delay for nodes that are in maintenance.

The repair delay is 10 s, and host-4 has a maintenance of 4 h (--control: none). The command runs, and data-4 is stopped
for 25 s.
Expected: the time that the command prints is the one that applies.
"""
import time

from deployment import ZonedDeployment
from scenario import IS_CONTROL, report_result

with ZonedDeployment() as deployment:
    deployment.create_zoned_cluster("--repair-delay", "10s")
    deployment.put_objects(10)
    if not IS_CONTROL:
        deployment.run_logged("node", "maintenance", "--host", "host-4", "--for", "4h", check=True)
    output = deployment.run_logged("node", "check-stop", "--host", "host-4", check=True).stdout.strip()
    deployment.stop("data-4")
    time.sleep(25)
    state = next(node["state"] for node in deployment.get_status()["data_nodes"] if node["name"] == "data-4")
    report_result("Repair starts after 10s" in output and state != "dead",
                  f"25 s after the stop, data-4 is {state}; check-stop printed {output!r}")
