"""`node check-stop --host` allows the stop of a host whose metadata node is the last of the majority.

Three hosts each run a member and a data node, and meta-3 is down (--control: it runs). If the command allows it, host-1
is stopped.
Expected: the command fails or names meta-1, or a PUT succeeds after the stop.
"""
import time

from deployment import ZonedDeployment
from scenario import IS_CONTROL, report_result, wait_until

with ZonedDeployment() as deployment:
    deployment.create_zoned_cluster()
    deployment.put_objects(10)
    if not IS_CONTROL:
        deployment.kill("meta-3")
        wait_until(lambda: deployment.get_status().get("safety") == "degraded", 30, "safety = degraded")
    print(deployment.get_status_line("Can lose"), flush=True)
    result = deployment.run_logged("node", "check-stop", "--host", "host-1")
    if result.returncode or "meta-1" in result.stdout + result.stderr:
        report_result(False, f"check-stop exited with {result.returncode}, and refused the stop or named meta-1")
    deployment.stop("data-1", "meta-1")
    time.sleep(4)
    http_status = deployment.send_put()
    report_result(http_status != 200, f"check-stop exited with 0, and after the stop of host-1 a PUT got {http_status}")
