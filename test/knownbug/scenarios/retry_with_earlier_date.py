"""The held first attempt of a Go SDK call revives a deleted object, because its retry has an earlier date.

The SDK adds the skew of the last response's Date to each signing time, except after an attempt without a response. The
client's clock is 5 s slow (--control: it is right). A proxy holds attempt 1 of a PUT and forwards attempt 2. Another
access key deletes the object, and 3 s later the proxy forwards attempt 1. It needs root on x86-64.
Expected: attempt 1 gets 503, and the key stays deleted.
"""
import shutil
import subprocess
import time
from pathlib import Path

from cluster import Cluster
from holding_proxy import describe_attempt, forward_request, start_proxy
from process_clock import set_clock_offset
from scenario import BASE_PORT, EXTRA_PORT, IS_CONTROL, REPOSITORY_ROOT, report_result

PROXY_PORT = EXTRA_PORT
CLIENT_SOURCE = """package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func main() {
	fmt.Scanln()
	client := s3.New(s3.Options{
		BaseEndpoint: &os.Args[1], Region: "us-east-1", UsePathStyle: true, HTTPClient: &http.Client{Timeout: time.Second},
		Credentials: credentials.NewStaticCredentialsProvider(os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), ""),
	})
	bucket, key := "photos", "key"
	_, err := client.HeadBucket(context.Background(), &s3.HeadBucketInput{Bucket: &bucket})
	if err == nil {
		_, err = client.PutObject(context.Background(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("photo")})
	}
	if err != nil {
		log.Fatal(err)
	}
}
"""
put_requests: list[bytes] = []


def build_client(directory: Path) -> Path:
    directory.mkdir()
    for name in ("go.mod", "go.sum"):
        shutil.copyfile(REPOSITORY_ROOT / name, directory / name)
    (directory / "main.go").write_text(CLIENT_SOURCE)
    subprocess.run(["go", "build", "-o", "client"], cwd=directory, check=True)
    return directory / "client"


def handle_request(request: bytes) -> bytes:
    if request.startswith(b"PUT"):
        put_requests.append(request)
    return b"" if put_requests == [request] else forward_request(BASE_PORT, request)


with Cluster("--data-nodes", "3", "--gateways", "1") as cluster:
    client_path = build_client(cluster.root / "go")
    cluster.make_client().create_bucket(Bucket="photos")
    moderator = cluster.make_client(0, *cluster.create_key("moderator", "photos"))
    start_proxy(PROXY_PORT, handle_request)

    uploader = subprocess.Popen([client_path, f"http://127.0.0.1:{PROXY_PORT}"], env=cluster.env, stdin=subprocess.PIPE)
    cluster.children.append(uploader)
    time.sleep(0.5)
    set_clock_offset(uploader.pid, 0 if IS_CONTROL else -5)
    uploader.communicate(b"\n", timeout=60)
    assert uploader.returncode == 0 and len(put_requests) > 1, f"exit code {uploader.returncode} after {len(put_requests)} attempts"
    print(*map(describe_attempt, put_requests), sep="\n")

    moderator.delete_object(Bucket="photos", Key="key")
    time.sleep(3)
    status = int(forward_request(BASE_PORT, put_requests[0]).split()[1])
    key_count = moderator.list_objects_v2(Bucket="photos")["KeyCount"]
    report_result(key_count > 0,
                  f"after the retry and a delete, attempt 1 gets {status}, and the bucket has {key_count} objects")
