"""One unreadable sector in the tail files of two nodes stops the cluster, if the kernel reports a medium error.

A start reads the tail file with O_DIRECT, for which XFS and ext4 report a bad sector as ENODATA. All processes are
killed and started. In two of three data nodes, a seccomp filter fails the read of one unused page of that file with
ENODATA (--control: EIO). It needs x86-64.
Expected: the nodes skip the page, and the cluster serves.
"""
import ctypes
import errno
import struct
import subprocess
import time
from pathlib import Path
from typing import Any

from botocore.exceptions import ClientError

from cluster import Cluster
from scenario import BINARY, IS_CONTROL, report_result

PAGE_SIZE = 4096
DAMAGED_NODES = ["data-1", "data-2"]


def install_read_error(bad_offset: int, error_number: int) -> None:
    load, copy_to_x, add_x, jump_equal, jump_greater, finish = 0x20, 0x07, 0x0C, 0x15, 0x25, 0x06
    syscall_number, count_argument, offset_argument, pread64 = 0, 32, 40, 17
    instructions = [
        (load, 0, 0, syscall_number), (jump_equal, 0, 7, pread64),
        (load, 0, 0, offset_argument), (jump_greater, 5, 0, bad_offset),
        (copy_to_x, 0, 0, 0), (load, 0, 0, count_argument), (add_x, 0, 0, 0), (jump_greater, 0, 1, bad_offset),
        (finish, 0, 0, 0x50000 | error_number), (finish, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    libc, set_no_new_privileges, set_seccomp, filter_mode = ctypes.CDLL(None), 38, 22, 2
    assert libc.prctl(set_no_new_privileges, 1, 0, 0, 0) == 0 and libc.prctl(set_seccomp, filter_mode, program, 0, 0) == 0


def find_free_page(directory: Path) -> int:
    content = (directory / "tail").read_bytes()
    offset = len(content) - PAGE_SIZE
    other_size = max(path.stat().st_size for path in directory.iterdir() if path.name not in ("tail", "reserve"))
    assert not any(content[offset:]) and offset >= other_size, f"offset {offset} is in use; the largest other file has {other_size} bytes"
    return offset


def send_request(operation: str, **parameters: Any) -> int:
    try:
        response = getattr(client, operation)(Bucket="photos", **parameters)
    except ClientError as error:
        response = error.response
    return response["ResponseMetadata"]["HTTPStatusCode"]


with Cluster("--data-nodes", "3", "--gateways", "1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    client.put_object(Bucket="photos", Key="old", Body=b"photo")
    time.sleep(5)
    names = [process["name"] for process in cluster.get_processes()]
    cluster.kill(*names)

    for name in DAMAGED_NODES:
        offset = find_free_page(cluster.get_node_directory(name))
        cluster.children.append(subprocess.Popen(
            [BINARY, "dev", "start", "--dir", cluster.directory, name], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            preexec_fn=lambda: install_read_error(offset, errno.EIO if IS_CONTROL else errno.ENODATA)))
        cluster.children[-1].wait(120)
    cluster.start(*(name for name in names if name not in DAMAGED_NODES))

    deadline, statuses = time.monotonic() + 90, (0, 0)
    while statuses != (200, 200) and time.monotonic() < deadline:
        time.sleep(1)
        statuses = send_request("get_object", Key="old"), send_request("put_object", Key="new", Body=b"photo")
    status = cluster.run("status")
    print(status.stdout, status.stderr)
    report_result(statuses != (200, 200),
                  f"with one unreadable free page in two tail files, a GET gets {statuses[0]} and a PUT {statuses[1]}")
