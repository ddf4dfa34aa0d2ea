"""Admin commands fill the tail files of data disks that have no free byte, and the errors then call those nodes silent.

Another file takes the free space of three data disks. Deletes run until they are refused. `background cap` is then
repeated (--control omits it), and the members restart up to three times. It needs root.
Expected: no error calls a running data node silent.
"""
import os
import random
import shutil
import time
from contextlib import suppress
from pathlib import Path

from cluster import MEMBERS
from connection import Connection, create_bucket, describe_response
from loop_cluster import LoopCluster
from scenario import IS_CONTROL, report_result, wait_until

DATA_NODES = ("data-1", "data-2", "data-3")
SILENCE_MESSAGE = "are silent"


def fill_file_system(directory: Path) -> None:
    with open(directory / "other-file", "wb", buffering=0) as file, suppress(OSError):
        os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(directory).free - (1 << 20)))
        file.seek(0, os.SEEK_END)
        while True:
            file.write(bytes(4096))


def delete_until_refused(connection: Connection) -> None:
    for key_count in (1000, 100, 1):
        status, body = 200, b""
        while status == 200 and b"<Error>" not in body:
            objects = "".join(f"<Object><Key>{random.randbytes(50).hex()}</Key></Object>" for _ in range(key_count))
            status, body = connection.send_request("POST", "/photos", {"delete": ""},
                                                   f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode())


def send_probe(cluster: LoopCluster) -> str:
    return describe_response(*Connection(cluster, timeout=15).send_request("DELETE", "/photos/absent"))


with LoopCluster("--data-nodes=3", "--gateways=1", "--partitions=16") as cluster:
    create_bucket(cluster, "photos")
    wait_until(lambda: cluster.get_status().get("recoverable"), 90, "the first checkpoint")
    cluster.kill(*DATA_NODES)
    for name in DATA_NODES:
        cluster.mount_loop_device(cluster.get_node_directory(name), 64)
    cluster.start(*DATA_NODES)
    wait_until(lambda: Connection(cluster).send_request("PUT", "/photos/old", body=bytes(3000))[0] == 200, 60, "a PUT")
    time.sleep(3)
    for mount_point in cluster.mount_points:
        fill_file_system(mount_point)
    delete_until_refused(Connection(cluster))

    command_count, deadline = 0, time.monotonic() + 420
    while not IS_CONTROL and time.monotonic() < deadline:
        command_count += 1
        if cluster.run("background", "cap", f"{100 + command_count}MiB").returncode != 0:
            break
    for restart_count in range(1, 4):
        cluster.kill(*MEMBERS)
        cluster.run("dev", "start", "--dir", cluster.directory, *MEMBERS)
        time.sleep(10)
        outcome = send_probe(cluster)
        print(f"DELETE after {command_count} commands and {restart_count} restarts: {outcome}", flush=True)
        if SILENCE_MESSAGE in outcome:
            break
    if not all(cluster.is_running(name) for name in DATA_NODES):
        raise RuntimeError("a data node has exited")
    report_result(SILENCE_MESSAGE in outcome, f"every data node runs, and a DELETE gets {outcome}")
