"""A retirement that changes the erasure code fills the remaining disks, and uploads get 503.

Three zones with four hosts each are 40% full of coded photos. One zone is retired (--control: none), so the stripes are
rewritten into 6+6 on the other two, where they would take 70% of the disks. The grace period is 15 min.
Expected: every disk keeps at least 7% free, and uploads succeed.
"""
import os
import time

from botocore.exceptions import ClientError

from coded_deployment import CodedDeployment
from scenario import IS_CONTROL, report_result


def list_used_percents(cluster: CodedDeployment) -> list[int]:
    return [round(100 - 100 * node["free_bytes"] / node["capacity_bytes"]) for node in cluster.get_status()["data_nodes"]]


with CodedDeployment() as cluster:
    cluster.create_topology([{"host": f"host-{number}", "capacity": "32MiB"} for number in range(1, 10)])
    for batch, count in enumerate([270] if IS_CONTROL else [198, 150, 108, 72, 48, 36]):
        cluster.put_photos(f"photo-{batch}-", count, "STANDARD" if IS_CONTROL else "STANDARD_IA")
        cluster.code_objects()
    time.sleep(8)
    used_before = list_used_percents(cluster)
    print(cluster.run("node", "retire", "data-8", "data-9", check=True).stdout, flush=True)
    client, errors = cluster.make_client(), []
    for attempt in range(60):
        time.sleep(1)
        used = list_used_percents(cluster)
        if attempt % 5 == 0:
            print(used, len(errors), flush=True)
        try:
            client.put_object(Bucket="photos", Key="probe", Body=os.urandom(270_000))
        except ClientError as error:
            errors.append(str(error))
        if len(errors) == 10:
            break
    print(cluster.get_status_text(), *errors[-1:])
    report_result(max(used) > 96 or bool(errors),
                  f"the fullest disk went from {max(used_before)}% to {max(used)}%; {len(errors)} of {attempt + 1} PUTs failed")
