"""A PUT whose last bytes a proxy holds revives an object that the same client has deleted 3 s later.

boto3 sends 100 KB through a TCP proxy, which stalls after 50 KB (--control: before the first byte). The client times
out and deletes the key. The proxy then forwards the rest, and does not pass the client's close on.
Expected: the held PUT gets 503, and the key stays deleted.
"""
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from raw_requests import connect_to_gateway
from scenario import EXTRA_PORT, IS_CONTROL, get_error, report_result

PROXY_PORT = EXTRA_PORT
PROMPT_BYTE_COUNT = 0 if IS_CONTROL else 50_000


def forward_start(listener: socket.socket, gateway: socket.socket) -> bytes:
    """Forwards the first PROMPT_BYTE_COUNT bytes of one connection, and returns the others once the client has closed it."""
    with listener.accept()[0] as connection:
        connection.settimeout(20)
        received = connection.makefile("rb")
        gateway.sendall(received.read(PROMPT_BYTE_COUNT))
        return received.read()


with Cluster("--data-nodes", "3", "--partitions", "64", "--gateways", "1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    cluster.endpoints.append(f"http://127.0.0.1:{PROXY_PORT}")
    uploader = cluster.make_client(1, read_timeout=1)
    with socket.create_server(("127.0.0.1", PROXY_PORT)) as listener, connect_to_gateway(cluster) as gateway:
        proxy = ThreadPoolExecutor(1).submit(forward_start, listener, gateway)
        print("PUT:", get_error(uploader.put_object, Bucket="photos", Key="photo", Body=b"x" * 100_000))
        held_bytes = proxy.result(20)
        time.sleep(2)
        client.delete_object(Bucket="photos", Key="photo")
        print("HEAD after the DELETE:", get_error(client.head_object, Bucket="photos", Key="photo"))
        gateway.sendall(held_bytes)
        lines = gateway.makefile("rb")
        status = next(int(line.split()[1]) for line in lines if line.startswith(b"HTTP/") and b" 100 " not in line)
    key_count = client.list_objects_v2(Bucket="photos")["KeyCount"]
    report_result(key_count > 0,
                  f"after the client's DELETE, its abandoned PUT gets {status}, and the bucket has {key_count} objects")
