"""Behind the shipped nginx configuration, a retransmitted DELETE whose FIN is lost again destroys a later upload.

In a private network namespace, a link with a round trip of 80 ms connects the clients to nginx. It drops all packets for 4 s
(--control: no outage), in which each client's DELETE times out. Another host then uploads the keys.
The link also drops the first FIN of each client after the outage. It needs root and nginx.
Expected: the uploads stay.
"""
import fcntl
import os
import queue
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from nginx import PROXY_PORT, start_nginx
from scenario import IS_CONTROL, enter_namespace, get_error, report_result

enter_namespace("net")

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
LOCAL_ADDRESS, PEER_ADDRESS = "192.0.2.1", "192.0.2.2"
ONE_WAY_SECONDS = 0.04
KEYS = [f"photo-{index}" for index in range(5)]
packets: queue.Queue[tuple[float, bytes]] = queue.Queue()
outage_end = 0.0
dropped_ports: set[bytes] = set()


def receive_packets() -> None:
    """Swaps the addresses of each IPv4 packet, so that PEER_ADDRESS reaches the sockets of LOCAL_ADDRESS."""
    while packet := os.read(device, 65536):
        tcp = packet[(packet[0] & 15) * 4:]
        if packet[0] >> 4 == 4 and packet[9] == 6 and time.monotonic() >= outage_end > 0 and tcp[13] & 1 \
                and int.from_bytes(tcp[2:4], "big") == PROXY_PORT and tcp[:2] not in dropped_ports:
            dropped_ports.add(tcp[:2])  # Drops the first FIN of each client after the outage.
        elif packet[0] >> 4 == 4 and time.monotonic() >= outage_end:
            packets.put((time.monotonic() + ONE_WAY_SECONDS, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))


def deliver_packets() -> None:
    while True:
        due_time, packet = packets.get()
        time.sleep(max(0, due_time - time.monotonic()))
        os.write(device, packet)


device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"link0", IFF_TUN | IFF_NO_PI))
for command in "link set lo up", f"address add {LOCAL_ADDRESS}/24 dev link0", "link set link0 up":
    subprocess.run(["ip", *command.split()], check=True)
for target in receive_packets, deliver_packets:
    threading.Thread(target=target, daemon=True).start()

with Cluster("--data-nodes=3", "--gateways=2", "--https") as cluster, ThreadPoolExecutor(len(KEYS)) as executor:
    addresses = [cluster.get_process(name)["address"] for name in ("gateway-1", "gateway-2")]
    local_client = start_nginx(cluster, addresses, extra_listen_address=LOCAL_ADDRESS)
    local_client.create_bucket(Bucket="photos")
    cluster.endpoints.append(f"http://{PEER_ADDRESS}:{PROXY_PORT}")
    clients = {key: cluster.make_client(len(cluster.endpoints) - 1, read_timeout=1) for key in KEYS}
    for key, client in clients.items():
        local_client.put_object(Bucket="photos", Key=key, Body=b"old")
        client.head_object(Bucket="photos", Key=key)
    outage_end = time.monotonic() + (0 if IS_CONTROL else 4)
    list(executor.map(lambda key: get_error(clients[key].delete_object, Bucket="photos", Key=key), KEYS))
    time.sleep(1)
    for key in KEYS:
        local_client.put_object(Bucket="photos", Key=key, Body=b"new")
    time.sleep(14)
    lost_count = len(KEYS) - local_client.list_objects_v2(Bucket="photos")["KeyCount"]
    report_result(lost_count > 0, f"{lost_count} of {len(KEYS)} acknowledged uploads are lost")
