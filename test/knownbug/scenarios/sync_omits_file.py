"""`aws s3 sync` omits a file and exits with 0 if an HTTPS gateway crashes. It needs the AWS CLI.

The CLI sends 20 files of 5 MB. After its third upload, the gateway is killed and started again (--control: it is not).
The defect of CLI 2.36.47 is a race that shows in about one run of five, so the scenario makes up to RUN_COUNT runs.
Expected: exit status 1, or all files in the bucket.
"""
import os
import subprocess

from cluster import Cluster
from scenario import IS_CONTROL, report_result

RUN_COUNT, FILE_COUNT = 10 if IS_CONTROL else 60, 20

with Cluster("--https", "--meta-nodes=1", "--data-nodes=1", "--replicas=1", "--gc-grace=4s") as cluster:
    client, source_directory = cluster.make_client(1), cluster.root / "photos"
    client.create_bucket(Bucket="photos")
    source_directory.mkdir()
    for index in range(FILE_COUNT):
        (source_directory / f"{index}.jpg").write_bytes(os.urandom(5_000_000))
    endpoint = cluster.env["S3_HTTPS_ENDPOINTS"].split(",")[0]
    for run_number in range(1, RUN_COUNT + 1):
        sync = subprocess.Popen(["aws", "--endpoint-url", endpoint, "s3", "sync", "--no-progress", source_directory, "s3://photos/"],
                                env=cluster.env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        cluster.children.append(sync)
        for _ in range(3):
            sync.stdout.readline()
        if not IS_CONTROL:
            cluster.kill("gateway-1")
            cluster.start("gateway-1")
        sync.communicate(timeout=120)
        objects = [{"Key": listed["Key"]} for listed in client.list_objects_v2(Bucket="photos")["Contents"]]
        if sync.returncode == 0 and len(objects) < FILE_COUNT:
            report_result(True, f"run {run_number} exited with 0, and stored {len(objects)} of {FILE_COUNT} files")
        client.delete_objects(Bucket="photos", Delete={"Objects": objects})
    report_result(False, f"none of {RUN_COUNT} runs exited with 0 and omitted a file")
