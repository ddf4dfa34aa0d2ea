"""The status says that a change needs 3 log nodes in more than one zone, although 3 in two zones are too few.

Nine log nodes run in three zones. All are killed but two in zone-1 and one in zone-2 (--control: one in each zone).
Expected: a DELETE succeeds, or the line `Log nodes` states the rule that refuses it.
"""
import time

from botocore.exceptions import ClientError

from deployment import ZonedDeployment
from scenario import IS_CONTROL, report_result, wait_until

with ZonedDeployment() as deployment:
    deployment.create_zoned_cluster(data_count=9)
    deployment.put_objects(10)
    wait_until(lambda: "9 of 9 up" in deployment.get_status_line("Log nodes"), 60, "nine log nodes")
    time.sleep(5)
    running_numbers = (1, 2, 3) if IS_CONTROL else (1, 2, 4)
    deployment.kill(*(f"data-{number}" for number in range(1, 10) if number not in running_numbers))
    time.sleep(6)
    log_line = deployment.get_status_line("Log nodes")
    deployment.run_logged("status")
    try:
        response = deployment.make_client().delete_object(Bucket="photos", Key="photo-0")
    except ClientError as error:
        response = error.response
    http_status = response["ResponseMetadata"]["HTTPStatusCode"]
    report_result(http_status != 204 and log_line.endswith("needs 3 in more than one zone"),
                  f"data nodes {running_numbers} run, the status has {log_line!r}, and a DELETE got {http_status}")
