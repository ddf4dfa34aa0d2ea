"""The shipped nginx configuration sends half of all writes to a gateway that is cut off from the cluster.

nginx serves two gateways. In a private network namespace, a firewall rule drops the packets from the second one to all
other nodes (--control: no rule). 20 s later, a client without retries sends 20 PUTs. It needs root, nginx and nft.
Expected: all succeed at the first gateway.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError

from cluster import Cluster
from deployment import fetch_url
from nginx import start_nginx
from scenario import BINARY, EXTRA_PORT, IS_CONTROL, enter_namespace, report_result, wait_until

enter_namespace("net")

GATEWAY_PORT = EXTRA_PORT
# The firewall recognizes the second gateway's sockets by this group ID.
GATEWAY_GROUP_ID = 54321


def get_readiness_status() -> int:
    return fetch_url(f"http://127.0.0.1:{GATEWAY_PORT}/-/ready", timeout=30)[0]


def put_object(index: int) -> tuple[int, float]:
    """Returns the status and the duration in seconds."""
    time.sleep(index / 10)
    started_at = time.monotonic()
    try:
        response = client.put_object(Bucket="photos", Key=f"photo-{index}", Body=b"content")
    except ClientError as error:
        response = error.response
    return response["ResponseMetadata"]["HTTPStatusCode"], time.monotonic() - started_at


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Cluster("--https", "--data-nodes=3", "--gateways=1") as cluster, ThreadPoolExecutor(20) as executor:
    cluster.children.append(subprocess.Popen([BINARY, "gateway", "--listen", f"127.0.0.1:{GATEWAY_PORT}"],
                                             env=cluster.env, group=GATEWAY_GROUP_ID,
                                             stdout=(cluster.root / "gateway.log").open("w"), stderr=subprocess.STDOUT))
    wait_until(lambda: get_readiness_status() == 200, 30, "the start of the second gateway")
    client = start_nginx(cluster, [cluster.get_process("gateway-1")["address"], f"127.0.0.1:{GATEWAY_PORT}"])
    client.create_bucket(Bucket="photos")
    if not IS_CONTROL:
        rule = f"meta skgid {GATEWAY_GROUP_ID} tcp sport != {GATEWAY_PORT} drop"
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"table inet partition {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}\n")
    time.sleep(20)
    readiness_status, results = get_readiness_status(), list(executor.map(put_object, range(20)))
    failures = [(status, duration) for status, duration in results if status != 200]
    report_result(bool(failures),
                  f"the second gateway's /-/ready gives {readiness_status}; {len(failures)} of 20 PUTs failed"
                  + "".join(f", the first with {status} after {duration:.0f} s" for status, duration in failures[:1]))
