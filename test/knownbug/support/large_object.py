"""Uploads a large multipart object. Each part takes 5 MiB in TMPDIR."""
import multiprocessing
import random

from cluster import Cluster
from connection import Connection
from scenario import wait_until

PART_SIZE, UPLOADER_COUNT = 5 << 20, 16
PART = random.randbytes(PART_SIZE)


def upload_object(cluster: Cluster, bucket: str, key: str, part_count: int) -> None:
    client = cluster.make_client()
    target = {"Bucket": bucket, "Key": key, "UploadId": client.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"]}

    def upload_parts(first_number: int) -> None:
        connection = Connection(cluster)
        for number in range(first_number, part_count + 1, UPLOADER_COUNT):
            query = {"partNumber": str(number), "uploadId": target["UploadId"]}
            wait_until(lambda: connection.send_request("PUT", f"/{bucket}/{key}", query, PART)[0] == 200, 60, f"part {number}")

    uploaders = [multiprocessing.get_context("fork").Process(target=upload_parts, args=(index + 1,), daemon=True)
                 for index in range(UPLOADER_COUNT)]
    for uploader in uploaders:
        uploader.start()
    for uploader in uploaders:
        uploader.join()
    parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]}
             for page in client.get_paginator("list_parts").paginate(**target) for part in page["Parts"]]
    if len(parts) != part_count:
        raise RuntimeError(f"the upload has {len(parts)} parts, expected {part_count}")
    client.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})
