"""While a zone is down for maintenance, the status says "uneven, so vnodes move", although none moves.

zone-3 gets a maintenance, and its data nodes stop (--control: they run). More objects are stored.
Expected: the line `Balance` announces no move while the line `Movement` has none running.
"""
import os
import time

from deployment import ZonedDeployment
from scenario import IS_CONTROL, report_result

with ZonedDeployment() as deployment:
    deployment.create_zoned_cluster()
    deployment.put_objects(15)
    deployment.run_logged("node", "maintenance", "--zone", "zone-3", "--for", "1h", check=True)
    if not IS_CONTROL:
        deployment.stop("data-3", "data-6")
    time.sleep(4)
    client = deployment.make_client()
    for index in range(10):
        client.put_object(Bucket="photos", Key=f"later-{index}", Body=os.urandom(3000))
    time.sleep(8)
    balance_line, movement_line = deployment.get_status_line("Balance"), deployment.get_status_line("Movement")
    report_result("vnodes move" in balance_line and " 0 running" in movement_line,
                  f"the status has {balance_line!r} and {movement_line!r}")
