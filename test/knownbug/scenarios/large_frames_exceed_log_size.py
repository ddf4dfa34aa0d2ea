"""Large frames grow the tail file beyond its quarter of --log-size, while the upload log keeps the rest.

With --log-size=16MiB, four clients set lifecycle documents of 1,000 rules (--control: one rule), and eight upload
objects of 1 MB.
Expected: no log directory takes more than 17 MiB.
"""
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from cluster import Cluster
from connection import Connection, create_bucket, run_clients
from scenario import IS_CONTROL, report_result

RULES = "".join(f"<Rule><ID>{index}</ID><Filter><Prefix>{index:0850}</Prefix></Filter><Status>Enabled</Status>"
                "<Expiration><Days>30</Days></Expiration></Rule>" for index in range(1 if IS_CONTROL else 1000))
DOCUMENT = f"<LifecycleConfiguration>{RULES}</LifecycleConfiguration>".encode()

with Cluster("--data-nodes=3", "--gateways=1", "--log-size=16MiB") as cluster:
    for index in range(12):
        create_bucket(cluster, f"bucket-{index}")

    def make_sender(client_index: int) -> Callable[[int], tuple[int, bytes]]:
        connection = Connection(cluster)
        if client_index < 4:
            return lambda _: connection.send_request("PUT", f"/bucket-{client_index}", {"lifecycle": ""}, DOCUMENT)
        return lambda _: connection.send_request("PUT", f"/bucket-{client_index}/photo", body=b"x" * 1_000_000)

    load = threading.Thread(target=lambda: print(dict(run_clients(12, 30, make_sender, 40))))
    load.start()
    peak_mib = 0.0
    while load.is_alive():
        for directory in (cluster.directory / "ssd").iterdir():
            with suppress(FileNotFoundError):
                peak_mib = max(peak_mib, sum(path.stat().st_blocks for path in directory.iterdir()) / 2048)
        time.sleep(0.02)
    print("tail files in MiB:", [path.stat().st_size >> 20 for path in (cluster.directory / "ssd").glob("*/tail")])
    report_result(peak_mib > 17, f"with --log-size=16MiB, a log directory held {peak_mib:.1f} MiB")
