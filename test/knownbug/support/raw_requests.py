"""Signs requests and sends their bytes separately, as a proxy does that holds them."""
import socket
import time
from urllib.parse import urlsplit

import botocore.auth
import botocore.awsrequest
import botocore.credentials

from cluster import Cluster


def build_request(cluster: Cluster, method: str, path: str, body: bytes = b"", clock_offset: float = 0,
                  headers: dict[str, str] | None = None) -> bytes:
    """Returns a request for the first gateway, signed by botocore at the present time plus clock_offset seconds."""
    host = urlsplit(cluster.endpoints[0]).netloc
    credentials = botocore.credentials.Credentials(cluster.env["AWS_ACCESS_KEY_ID"], cluster.env["AWS_SECRET_ACCESS_KEY"])
    signer = botocore.auth.S3SigV4Auth(credentials, "s3", "us-east-1")
    request = botocore.awsrequest.AWSRequest(method, f"http://{host}{path}", data=body, headers=headers or {})
    request.context["timestamp"] = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() + clock_offset))
    signer._modify_request_before_signing(request)
    signature = signer.signature(signer.string_to_sign(request, signer.canonical_request(request)), request)
    signer._inject_signature_to_request(request, signature)
    lines = [f"{method} {path} HTTP/1.1", f"Host: {host}", f"Content-Length: {len(body)}"]
    lines += [f"{name}: {value}" for name, value in request.headers.items()]
    return "\r\n".join(lines).encode() + b"\r\n\r\n" + body


def connect_to_gateway(cluster: Cluster) -> socket.socket:
    gateway = urlsplit(cluster.endpoints[0])
    return socket.create_connection((gateway.hostname, gateway.port), timeout=20)


def read_status(connection: socket.socket) -> int:
    return int(connection.makefile("rb").readline().split()[1])


def send_request(cluster: Cluster, request: bytes) -> int:
    with connect_to_gateway(cluster) as connection:
        connection.sendall(request)
        return read_status(connection)
