"""With the shipped nginx configuration, a read that reaches a paused gateway waits for the client's timeout.

nginx serves two gateways, of which one is paused (--control: none). A client sends ten GETs with a timeout of 30 s.
It needs nginx.
Expected: all succeed at the other gateway.
"""
import signal
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from nginx import start_nginx
from scenario import IS_CONTROL, get_error, report_result

with Cluster("--https", "--data-nodes=3", "--gateways=2") as cluster, ThreadPoolExecutor(10) as executor:
    client = start_nginx(cluster, [cluster.get_process(name)["address"] for name in ("gateway-1", "gateway-2")], read_timeout=30)
    client.create_bucket(Bucket="photos")
    client.put_object(Bucket="photos", Key="photo", Body=b"photo")
    if not IS_CONTROL:
        cluster.send_signal("gateway-2", signal.SIGSTOP)
    results = executor.map(lambda _: get_error(client.get_object, Bucket="photos", Key="photo"), range(10))
    errors = [error for error in results if error]
    report_result(bool(errors), f"{len(errors)} of 10 GETs failed: {errors[:1]}")
