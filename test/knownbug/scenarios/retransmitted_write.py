"""Without a proxy, a write that its client abandons in a network outage undoes a later acknowledged write.

After an outage, the client's kernel retransmits the request alone, because its congestion window is one segment. The
FIN follows only after the ACK, and by then the gateway has committed.
A TUN device in a private network namespace is a link with a round trip of 80 ms, which needs root. It drops all packets
for 4 s (--control: none), while a client sends a write, times out and closes its socket. An abandoned DELETE is
followed by another host's upload, and an abandoned PUT by the same client's delete.
Expected: the later change stays.
"""
import contextlib
import fcntl
import os
import queue
import struct
import subprocess
import threading
import time
from typing import Any

from botocore.exceptions import BotoCoreError

from cluster import Cluster
from scenario import EXTRA_PORT, IS_CONTROL, enter_namespace, report_result, wait_until_listening

enter_namespace("net")

ROUND_TRIP_SECONDS = 0.08
OUTAGE_SECONDS = 4
LOCAL_ADDRESS, PEER_ADDRESS, GATEWAY_PORT = "192.0.2.1", "192.0.2.2", EXTRA_PORT
TUNSETIFF, IFF_TUN_WITHOUT_INFO = 0x400454CA, 0x1001


class Link:
    """Returns each packet for PEER_ADDRESS to this host with exchanged addresses, so both ends are ordinary TCP sockets."""

    def __init__(self) -> None:
        self.device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH", b"link0", IFF_TUN_WITHOUT_INFO))
        for command in "link set lo up", f"address add {LOCAL_ADDRESS}/24 dev link0", "link set link0 up":
            subprocess.run(["ip", *command.split()], check=True)
        self.outage_end = 0.0
        # The outage starts after the first packet that contains these bytes.
        self.last_delivered_text: bytes | None = None
        self.packets: queue.Queue[tuple[float, bytes]] = queue.Queue()
        for target in self.receive_packets, self.deliver_packets:
            threading.Thread(target=target, daemon=True).start()

    def start_outage(self) -> None:
        self.outage_end = time.monotonic() + (0 if IS_CONTROL else OUTAGE_SECONDS)

    def receive_packets(self) -> None:
        while packet := os.read(self.device, 65536):
            if packet[0] >> 4 != 4 or time.monotonic() < self.outage_end:
                continue
            self.packets.put((time.monotonic() + ROUND_TRIP_SECONDS / 2, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
            if self.last_delivered_text and self.last_delivered_text in packet:
                self.last_delivered_text = None
                self.start_outage()

    def deliver_packets(self) -> None:
        while True:
            due_time, packet = self.packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(self.device, packet)


def read_object(client: Any, key: str) -> bytes | None:
    with contextlib.suppress(client.exceptions.NoSuchKey):
        return client.get_object(Bucket="photos", Key=key)["Body"].read()
    return None


link = Link()
with Cluster("--data-nodes=3", "--gateways=1") as cluster:
    cluster.spawn("gateway", "--listen", f"{LOCAL_ADDRESS}:{GATEWAY_PORT}", log_name="gateway.log")
    wait_until_listening(LOCAL_ADDRESS, GATEWAY_PORT)
    cluster.endpoints.append(f"http://{PEER_ADDRESS}:{GATEWAY_PORT}")
    local_client, remote_client = cluster.make_client(0), cluster.make_client(1, read_timeout=1)
    local_client.create_bucket(Bucket="photos")
    outcomes, bug_shows = [], False
    for key, expected_content in ("delete", b"new"), ("put", None):
        cluster.make_client(1).put_object(Bucket="photos", Key=key, Body=b"old")
        remote_client.head_object(Bucket="photos", Key=key)
        with contextlib.suppress(BotoCoreError):
            if key == "delete":
                link.start_outage()
                remote_client.delete_object(Bucket="photos", Key=key)
            else:
                link.last_delivered_text = b" 100 Continue"
                remote_client.put_object(Bucket="photos", Key=key, Body=b"abandoned")
        time.sleep(max(0, link.outage_end - time.monotonic()) + 0.1)
        if key == "delete":
            local_client.put_object(Bucket="photos", Key=key, Body=b"new")
        else:
            remote_client.delete_object(Bucket="photos", Key=key)
        assert read_object(local_client, key) == expected_content
        time.sleep(10)
        content = read_object(local_client, key)
        bug_shows |= content != expected_content
        outcomes.append(f"after the {key.upper()} the content is {content}, expected {expected_content}")
    report_result(bug_shows, "; ".join(outcomes))
