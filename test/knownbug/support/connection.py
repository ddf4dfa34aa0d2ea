"""A minimal signed HTTP client, which is fast enough to load a cluster."""
import base64
import hashlib
import hmac
import http.client
import re
import threading
import time
from collections import Counter
from collections.abc import Callable
from typing import Any
from urllib.parse import quote

from cluster import Cluster
from scenario import wait_until


class Connection:
    """One keep-alive connection that signs with Signature Version 4 and never retries."""

    def __init__(self, cluster: Cluster, gateway_index: int = 0, access_key: str = "", secret_key: str = "",
                 timeout: float = 60) -> None:
        self.host = cluster.endpoints[gateway_index].removeprefix("http://")
        self.access_key = access_key or cluster.env["AWS_ACCESS_KEY_ID"]
        self.secret_key = secret_key or cluster.env["AWS_SECRET_ACCESS_KEY"]
        self.http = http.client.HTTPConnection(self.host, timeout=timeout)

    def sign_request(self, method: str, path: str, query: dict[str, str],
                     extra_headers: dict[str, str] | None = None) -> tuple[str, dict[str, str]]:
        path = quote(path)
        query_text = "&".join(f"{name}={quote(value, safe='')}" for name, value in sorted(query.items()))
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        headers = {"host": self.host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
        headers = dict(sorted((headers | (extra_headers or {})).items()))
        names = ";".join(headers)
        canonical = "\n".join([method, path, query_text, *(f"{name}:{value}" for name, value in headers.items()), "",
                               names, "UNSIGNED-PAYLOAD"])
        text = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"
        digest = ("AWS4" + self.secret_key).encode()
        for part in [*scope.split("/"), text]:
            digest = hmac.digest(digest, part.encode(), "sha256")
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={self.access_key}/{scope}, SignedHeaders={names}, "
                                    f"Signature={digest.hex()}")
        return path + ("?" + query_text if query else ""), headers

    def send_request(self, method: str, path: str, query: dict[str, str] | None = None, body: bytes = b"",
                     headers: dict[str, str] | None = None) -> tuple[int, bytes]:
        """Returns the status and the body, or 0 and the text of a connection error."""
        target, signed_headers = self.sign_request(method, path, query or {}, headers)
        if query and body:
            signed_headers["content-md5"] = base64.b64encode(hashlib.md5(body).digest()).decode()
        try:
            self.http.request(method, target, body, signed_headers)
            response = self.http.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            self.http.close()
            return 0, f"<Message>{type(error).__name__}</Message>".encode()

    def require_success(self, *arguments: Any, **keywords: Any) -> bytes:
        status, body = self.send_request(*arguments, **keywords)
        if status // 100 != 2:
            raise RuntimeError(f"{arguments[:2]} got status {status}: {body[:400]!r}")
        return body


def describe_response(status: int, body: bytes) -> str:
    if status // 100 == 2:
        return "2xx"
    match = re.search(rb"<Message>(.*?)</Message>", body, re.S)
    return f"{status} " + re.sub(r"[0-9a-f]{12,}|\d+", "N", match[1].decode() if match else "")[:160]


def run_clients(client_count: int, duration: float, make_sender: Callable[[int], Callable[[int], tuple[int, bytes]]],
                max_request_count: int = 100_000) -> Counter[str]:
    """Runs closed loops of at most max_request_count requests each, and counts the outcomes."""
    deadline, counters = time.monotonic() + duration, [Counter() for _ in range(client_count)]

    def run_client(client_index: int) -> None:
        send = make_sender(client_index)
        for request_index in range(max_request_count):
            if time.monotonic() > deadline:
                return
            counters[client_index][describe_response(*send(request_index))] += 1

    threads = [threading.Thread(target=run_client, args=(index,), daemon=True) for index in range(client_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return sum(counters, Counter())


def create_bucket(cluster: Cluster, bucket: str) -> None:
    wait_until(lambda: Connection(cluster).send_request("PUT", f"/{bucket}")[0] == 200, 60, "CreateBucket")


def time_request(connection: Connection, *arguments: Any, **keywords: Any) -> str:
    """Returns the outcome of one request, followed by its duration."""
    start_time = time.monotonic()
    outcome = describe_response(*connection.send_request(*arguments, **keywords))
    return f"{outcome} ({time.monotonic() - start_time:.1f} s)"
