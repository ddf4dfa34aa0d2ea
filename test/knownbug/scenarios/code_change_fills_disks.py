"""A retirement that changes the erasure code fills the remaining disks, including the space for uploads.

Three zones with four hosts each are 62% full of photos in the code 7+5 (--control: replicated ones). One host is
retired, so every stripe is rewritten into 5+4. The grace period is 15 min.
Expected: no disk is over 96% full, and uploads succeed.
"""
import os
import time

from botocore.exceptions import ClientError

from coded_deployment import CodedDeployment
from scenario import IS_CONTROL, report_result


def list_used_percents(cluster: CodedDeployment) -> list[int]:
    return [round(100 - 100 * node["free_bytes"] / node["capacity_bytes"]) for node in cluster.get_status()["data_nodes"]]


with CodedDeployment() as cluster:
    cluster.create_topology([{"zone": zone, "host": f"{zone}-{number}", "capacity": "32MiB"}
                             for zone in "abc" for number in range(4)])
    for batch, count in enumerate([300] if IS_CONTROL else [280, 168, 91]):
        cluster.put_photos(f"photo-{batch}-", count, "STANDARD" if IS_CONTROL else "STANDARD_IA")
        cluster.code_objects()
    time.sleep(8)
    used_before = list_used_percents(cluster)
    cluster.run("background", "gc-grace", "15m", check=True)
    cluster.run_logged("node", "retire", "data-12", check=True)
    client, errors = cluster.make_client(), []
    for attempt in range(60):
        time.sleep(1)
        used = list_used_percents(cluster)
        if attempt % 5 == 0:
            print(used, len(errors), flush=True)
        try:
            client.put_object(Bucket="photos", Key="probe", Body=os.urandom(50_000))
        except ClientError as error:
            errors.append(str(error))
        if len(errors) == 10:
            break
    print(cluster.get_status_text(), *errors[-1:])
    report_result(max(used) > 96 or bool(errors),
                  f"the fullest disk went from {max(used_before)}% to {max(used)}%; {len(errors)} of {attempt + 1} PUTs failed")
