"""Moves the files in ./photos through a bucket with boto3's defaults, and prints presigned requests."""

import json
import sys
from pathlib import Path

import boto3


def transfer_photos(bucket_name: str) -> None:
    """Uploads, copies and downloads each photo into ./downloads, and then empties the bucket."""
    bucket = boto3.resource("s3").Bucket(bucket_name)
    output_directory = Path("downloads")
    output_directory.mkdir()
    bucket.put_object(Key="empty", Body=b"")
    for path in Path("photos").iterdir():
        bucket.upload_file(str(path), path.name)
        bucket.copy({"Bucket": bucket_name, "Key": path.name}, f"copies/{path.name}")
    for summary in bucket.objects.filter(Prefix="copies/").page_size(1):
        bucket.download_file(summary.key, str(output_directory / Path(summary.key).name))
    bucket.object_versions.delete()


def presign_requests(bucket_name: str) -> dict[str, object]:
    """Returns a PUT URL, a GET URL and the fields of a POST form."""
    client = boto3.client("s3")
    target = {"Bucket": bucket_name, "Key": "presigned/a b+c.jpg"}
    return {
        "put_url": client.generate_presigned_url("put_object", target | {"ContentType": "image/jpeg"}),
        "get_url": client.generate_presigned_url("get_object", target | {"ResponseContentDisposition": 'attachment; filename="a b.jpg"'}),
        "form": client.generate_presigned_post(bucket_name, "uploads/${filename}")["fields"],
    }


if __name__ == "__main__":
    transfer_photos(sys.argv[1])
    json.dump(presign_requests(sys.argv[1]), sys.stdout)
