"""A checkpoint whose last copy is corrupt is never replaced, and the status says that a restore would succeed.

One bit flips in one copy of the checkpoint, and the disks of its two other holders are replaced (--control: all three
disks are, which is the greater loss). After 45 s with every node up, the metadata disks are lost.
Expected: the members have written a new checkpoint, and `photostore restore` succeeds.
"""
import re
import time
from pathlib import Path

from cluster import MEMBERS, Cluster
from scenario import IS_CONTROL, report_result, wait_until

with Cluster("--data-nodes", "9", "--gateways", "1", "--partitions", "128") as cluster:
    def list_checkpoint_sizes() -> list[int]:
        logs = "".join(path.read_text() for path in cluster.directory.glob("logs/meta-*.log"))
        return [int(size) for _, size in sorted(re.findall(r"time=(\S+) .*stored a checkpoint on the data nodes.* bytes=(\d+)", logs))]

    def find_checkpoint_copies(size: int) -> list[tuple[str, Path, int]]:
        """Returns an offset in each record with size bytes of content, which lie between its blob ID and its bucket."""
        pattern = re.compile(rb"\xb1LOG.{%d}\.recovery-log" % (size + 24), re.DOTALL)
        return [(name, path, match.start() + 1000) for name in cluster.list_node_names("data")
                for path in cluster.get_node_directory(name).glob("*.segment") for match in pattern.finditer(path.read_bytes())]

    wait_until(lambda: cluster.is_reported_recoverable() and cluster.get_status()["settled"], 60, "the first checkpoint")
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    # A checkpoint during the joins has further copies. Each rotation of the data key causes a new one.
    for checkpoint_count in range(2, 8):
        cluster.run("data-key", "rotate", "--now", check=True)
        wait_until(lambda: len(list_checkpoint_sizes()) >= checkpoint_count, 30, "the next checkpoint")
        time.sleep(3)
        copies = find_checkpoint_copies(list_checkpoint_sizes()[-1])
        if len(copies) == 3:
            break
    assert len(copies) == 3, f"found the copies {copies}, expected 3"
    corrupt_count = 0 if IS_CONTROL else 1
    for _, path, offset in copies[:corrupt_count]:
        with path.open("r+b") as file:
            file.seek(offset)
            value = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([value ^ 1]))
    cluster.replace_disks(*(name for name, _, _ in copies[corrupt_count:]))
    time.sleep(45)
    client.put_object(Bucket="photos", Key="photo", Body=b"photo")

    print("\n".join(line for line in cluster.get_status_text().splitlines() if re.match("Safety|Recovery|! ", line)))
    is_recoverable, new_checkpoint_count = cluster.is_reported_recoverable(), len(list_checkpoint_sizes()) - checkpoint_count
    fsck_status = cluster.run_logged("fsck", "--deep").returncode
    cluster.replace_disks(*MEMBERS)
    restore_status = cluster.run_logged("restore").returncode
    report_result(restore_status != 0,
                  f"after {new_checkpoint_count} new checkpoints, the status said recoverable={is_recoverable}, "
                  f"fsck --deep exited with {fsck_status}, "
                  f"and restore then exited with {restore_status}")
