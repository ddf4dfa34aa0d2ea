"""After a restore, the start of a removed member makes the gateways refuse all requests until they restart.

meta-4 and meta-5 replace meta-2 and meta-3, which stay in --meta. All metadata disks are lost and restored, and the
gateways restart. Then meta-3 runs on its old disk for 10 s (--control: it does not).
Expected: the gateways ignore a lone former member of their own cluster, as they do before the restore.
"""
import time

from deployment import ZonedDeployment
from scenario import IS_CONTROL, report_result

GATEWAY_NAMES = ("gateway-1", "gateway-2")
MEMBER_NAMES = ("meta-1", "meta-4", "meta-5")


def send_puts() -> list[int]:
    return [deployment.send_put(name) for name in GATEWAY_NAMES]


with ZonedDeployment() as deployment:
    deployment.create_zoned_cluster(data_count=3)
    deployment.put_objects(10)
    for former_name, new_number in (("meta-3", 4), ("meta-2", 5)):
        deployment.kill(former_name)
        deployment.run_logged("member", "remove", former_name, check=True)
        new_member = deployment.add_member(new_number)
        time.sleep(2)
        deployment.run_logged("member", "add", new_member.address, check=True)
    current_addresses = ",".join(deployment.nodes[name].address for name in MEMBER_NAMES)
    deployment.erase_members(*MEMBER_NAMES)
    deployment.run_logged("restore", "--meta", current_addresses, check=True)
    for name in GATEWAY_NAMES:
        deployment.restart(name)
    if (statuses := send_puts()) != [200, 200]:
        raise RuntimeError(f"before the start of meta-3, the PUTs got {statuses}")

    if not IS_CONTROL:
        deployment.start("meta-3")
    time.sleep(10)
    statuses_while_running = send_puts()
    if not IS_CONTROL:
        deployment.stop("meta-3")
    time.sleep(15)
    statuses_after_stop = send_puts()
    deployment.run_logged("status", "--meta", current_addresses)
    readiness = deployment.get_readiness("gateway-1")[1].strip()
    report_result(statuses_while_running + statuses_after_stop != [200] * 4,
                  f"the PUTs got {statuses_while_running}, and {statuses_after_stop} 15 s after meta-3 was stopped; "
                  f"/readyz: {readiness}")
