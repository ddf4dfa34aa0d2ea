"""Uploads the objects that main-job.lua reads, and writes its presigned URLs.

Usage: prepare.py OUTPUT_DIRECTORY UPLOAD_COUNT, with the environment of a local cluster.
"""

import hashlib
import hmac
import http.client
import multiprocessing
import os
import sys
import time
import urllib.parse

OBJECT_COUNT = int(os.environ.get("OBJECT_COUNT", 50_000))
PROCESS_COUNT = 32
# HOST and build_content must agree with main-job.lua. Every gateway accepts the same URLs.
HOST = "localhost"
TIMESTAMP = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
SCOPE = f"{TIMESTAMP[:8]}/{os.environ['AWS_REGION']}/s3/aws4_request"
QUERY = urllib.parse.urlencode({
    "X-Amz-Algorithm": "AWS4-HMAC-SHA256",
    "X-Amz-Credential": f"{os.environ['AWS_ACCESS_KEY_ID']}/{SCOPE}",
    "X-Amz-Date": TIMESTAMP,
    "X-Amz-Expires": 3600,
    "X-Amz-SignedHeaders": "host",
})


def derive_signing_key():
    key = ("AWS4" + os.environ["AWS_SECRET_ACCESS_KEY"]).encode()
    for element in SCOPE.split("/"):
        key = hmac.digest(key, element.encode(), "sha256")
    return key


SIGNING_KEY = derive_signing_key()


def presign_target(method, path):
    request = f"{method}\n{path}\n{QUERY}\nhost:{HOST}\n\nhost\nUNSIGNED-PAYLOAD"
    message = f"AWS4-HMAC-SHA256\n{TIMESTAMP}\n{SCOPE}\n{hashlib.sha256(request.encode()).hexdigest()}"
    return f"{path}?{QUERY}&X-Amz-Signature={hmac.digest(SIGNING_KEY, message.encode(), 'sha256').hex()}"


def format_path(index):
    return f"/wrk/{hashlib.sha256(str(index).encode()).hexdigest()[:32]}.jpg"


def build_content(index):
    """Returns 1 to 9 KiB, whose mean is that of the main job."""
    return b"%08d" % index * (128 + index * 7919 % 1024)


def send_puts(uploads):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(os.environ["AWS_ENDPOINT_URL"]).netloc)
    for path, content in uploads:
        connection.request("PUT", presign_target("PUT", path), content, {"Host": HOST})
        response = connection.getresponse()
        document = response.read()
        if response.status != 200:
            raise RuntimeError(f"PUT {path} returned status {response.status}: {document}")


def preload_shard(shard_index):
    send_puts((format_path(index), build_content(index)) for index in range(shard_index, OBJECT_COUNT, PROCESS_COUNT))


def write_targets(file_path, method, indexes):
    with open(file_path, "w") as file:
        file.writelines(presign_target(method, format_path(index)) + "\n" for index in indexes)


if __name__ == "__main__":
    output_directory, upload_count = sys.argv[1], int(sys.argv[2])
    send_puts([("/wrk", b"")])
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        pool.map(preload_shard, range(PROCESS_COUNT))
    write_targets(f"{output_directory}/get-targets", "GET", range(OBJECT_COUNT))
    write_targets(f"{output_directory}/put-targets", "PUT", range(OBJECT_COUNT, OBJECT_COUNT + upload_count))
