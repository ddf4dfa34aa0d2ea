"""After a clean stop and a replacement of SSDs, every request gets 503, and running nodes are called silent.

Every process gets SIGTERM. The log directories of two of three hosts are removed (--control: they stay), and every
process starts. Instance storage is emptied like this at each stop.
Expected: the cluster serves, or the error names the replaced log directories.
"""
import shutil
import time

from deployment import Deployment
from scenario import IS_CONTROL, get_error, report_result, wait_until

with Deployment() as deployment:
    deployment.create_metadata_group("--partitions", 256)
    deployment.add_node("gateway-1", "gateway")
    names = [f"host-{host}-0{disk}" for host in (1, 2, 3) for disk in (1, 2)]
    for name in names:
        deployment.add_node(name, "data", host=name[:-3], log_dir=deployment.root / f"log-{name}", log_size="32MiB")
    deployment.wait_until_settled()
    wait_until(deployment.is_reported_recoverable, 60, "a recoverable index")
    deployment.put_objects(20)
    for group in (["gateway-1"], ["meta-1", "meta-2", "meta-3"], names):
        deployment.stop(*group)
    for name in [] if IS_CONTROL else names[:4]:
        shutil.rmtree(deployment.root / f"log-{name}")
    for name in deployment.nodes:
        deployment.start(name)
    client, deadline = deployment.make_client(read_timeout=15), time.monotonic() + 60
    while (error := get_error(client.put_object, Bucket="photos", Key="probe") or "") and time.monotonic() < deadline:
        time.sleep(0.5)
    running_count = sum(deployment.processes[name].poll() is None for name in names)
    report_result("silent" in error and running_count == len(names),
                  f"{running_count} of {len(names)} data nodes run; PUT: {error or 200}")
