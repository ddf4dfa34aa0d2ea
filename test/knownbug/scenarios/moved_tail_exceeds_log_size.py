"""The log directory stays above --log-size, because the tail file keeps the size that it had on the data disk.

Three nodes without --log-dir take 5,000 serial uploads. data-1 then restarts with --log-dir and --log-size 16MiB
(--control: it has those flags from its first start), and 1,000 more uploads follow.
Expected: the directory takes at most 16 MiB.
"""
import time

from deployment import Deployment
from scenario import IS_CONTROL, report_result

LOG_SIZE_BYTES = 16 << 20

with Deployment() as cluster:
    log_flags = {"log_dir": cluster.root / "log-1", "log_size": LOG_SIZE_BYTES}
    cluster.create_metadata_group("--partitions", 64)
    for number in (1, 2, 3):
        cluster.add_node(f"data-{number}", "data", host=f"host-{number}", **(log_flags if IS_CONTROL and number == 1 else {}))
    cluster.add_node("gateway-1", "gateway")
    cluster.wait_until_settled()
    cluster.put_objects(1)
    client, deadline = cluster.make_client(), time.monotonic() + 240
    for index in range(6000):
        if time.monotonic() > deadline:
            raise TimeoutError(f"only {index} of 6000 uploads ended within 240 s")
        if index == 5000:
            cluster.restart("data-1", **log_flags)
        client.put_object(Bucket="photos", Key=f"key-{index}", Body=b"")
    time.sleep(15)
    used_bytes = sum(path.stat().st_blocks * 512 for path in log_flags["log_dir"].iterdir())
    report_result(used_bytes > LOG_SIZE_BYTES,
                  f"the log directory takes {used_bytes / (1 << 20):.1f} MiB with --log-size 16MiB")
