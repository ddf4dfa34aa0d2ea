"""The status says that the metadata nodes have no leader while the group has one and accepts writes.

meta-4 replaces meta-3, which stays in --meta. All metadata disks are lost and restored. Then meta-3 starts on its old
disk (--control: it does not).
Expected: the status does not call the writes refused.
"""
import time

from deployment import ZonedDeployment
from scenario import IS_CONTROL, report_result

MEMBER_NAMES = ("meta-1", "meta-2", "meta-4")

with ZonedDeployment() as deployment:
    deployment.create_zoned_cluster(data_count=3)
    deployment.put_objects(10)
    deployment.kill("meta-3")
    deployment.run_logged("member", "remove", "meta-3", check=True)
    new_member = deployment.add_member(4)
    time.sleep(2)
    deployment.run_logged("member", "add", new_member.address, check=True)
    deployment.erase_members(*MEMBER_NAMES)
    deployment.run_logged("restore", "--meta", ",".join(deployment.nodes[name].address for name in MEMBER_NAMES), check=True)
    deployment.wait_until_safe()
    if not IS_CONTROL:
        deployment.start("meta-3")
    time.sleep(8)
    deployment.run_logged("status")
    writes_line, http_status = deployment.get_status_line("Writes"), deployment.send_put()
    report_result("REFUSED" in writes_line and http_status == 200,
                  f"the status has {writes_line!r}, and a PUT got {http_status}")
