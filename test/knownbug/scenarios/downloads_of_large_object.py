"""Each download keeps a copy of its object's manifest outside any budget, so the gateway exceeds --memory.

3,000 clients download an object of 3,000 parts (--control: 20) at 2 KiB a second. They start 256 KiB before the end of
a part, which keeps the spool small. It needs 16 GB in TMPDIR, which must not be a tmpfs.
Expected: the gateway's peak RSS is at most 10% above --memory.
"""
import resource
import socket
import tempfile
import time
from collections import Counter

from cluster import Cluster
from connection import Connection, create_bucket
from large_object import PART_SIZE, upload_object
from scenario import IS_CONTROL, report_result
from usage import get_memory_mib

PART_COUNT, CLIENT_COUNT, CLIENTS_PER_SECOND, MEMORY_MIB = 3000, 3000, 150, 512
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def start_download(key: str, client_index: int) -> socket.socket:
    signer = Connection(cluster)
    offset = (1 + client_index % 10) * PART_SIZE - (256 << 10)
    target, headers = signer.sign_request("GET", f"/videos/{key}", {}, {"range": f"bytes={offset}-"})
    host, port = signer.host.split(":")
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # With the segments of loopback, the kernel buffers megabytes.
    connection.settimeout(30)
    connection.connect((host, int(port)))
    header_text = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    connection.sendall(f"GET {target} HTTP/1.1\r\n{header_text}\r\n".encode())
    connection.setblocking(False)
    return connection


def run_downloads(key: str) -> tuple[bool, str]:
    """Returns whether the bug shows, and a summary."""
    connections: list[socket.socket] = []
    statuses: dict[socket.socket, str] = {}
    gateway_pid = cluster.get_process("gateway-1")["pid"]
    for _ in range(CLIENT_COUNT // CLIENTS_PER_SECOND + 4):
        for _ in range(CLIENTS_PER_SECOND):
            if len(connections) < CLIENT_COUNT:
                connections.append(start_download(key, len(connections)))
            time.sleep(1 / CLIENTS_PER_SECOND)
        for connection in connections:
            try:
                statuses.setdefault(connection, connection.recv(2048)[9:12].decode("latin-1"))
            except OSError:
                pass
        if get_memory_mib(gateway_pid) > 3 * MEMORY_MIB:
            break
    peak_mib = get_memory_mib(gateway_pid)
    for connection in connections:
        connection.close()
    return peak_mib > 1.1 * MEMORY_MIB, (f"with {len(connections)} slow downloads of the {key} object (statuses: "
                                        f"{dict(Counter(statuses.values()))}), the gateway used {peak_mib} of {MEMORY_MIB} MiB")


with tempfile.TemporaryDirectory() as spool_directory, Cluster(
        "--data-nodes=3", "--gateways=1", "--replicas=1", f"--node-flag=gateway:--memory={MEMORY_MIB}MiB",
        f"--node-flag=gateway:--spool-dir={spool_directory}", "--node-flag=gateway:--spool-size=4GiB") as cluster:
    create_bucket(cluster, "videos")
    upload_object(cluster, "videos", "small", 20)
    upload_object(cluster, "videos", "large", PART_COUNT)
    report_result(*run_downloads("small" if IS_CONTROL else "large"))
