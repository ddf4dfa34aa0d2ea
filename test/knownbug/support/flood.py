"""Measures what the requests of one access key do to those of another."""
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from connection import Connection, run_clients


def run_flood(cluster: Cluster, path: str, query: dict[str, str], client_count: int, duration: float) -> tuple[int, str]:
    """Sends one GET from client_count connections, while another access key writes, reads and lists one small object.

    Returns the number of the other key's failed requests, and a summary.
    """
    access_key, secret_key = cluster.create_key("other", "other")
    Connection(cluster).require_success("PUT", "/other/photo", body=b"x")
    requests = [("PUT", "/other/photo", None, b"x"), ("GET", "/other/photo"), ("GET", "/other")] * 3

    def make_light_client(client_index: int) -> Callable[[int], tuple[int, bytes]]:
        connection = Connection(cluster, 0, access_key, secret_key)

        def send_request(_: int) -> tuple[int, bytes]:
            time.sleep(0.1)
            return connection.send_request(*requests[client_index])
        return send_request

    def make_heavy_client(_: int) -> Callable[[int], tuple[int, bytes]]:
        connection = Connection(cluster)
        return lambda _: connection.send_request("GET", path, query)

    def count_leader_losses() -> int:
        return sum(log.read_text().count('leader=""') for log in (cluster.directory / "logs").glob("meta-*.log"))

    earlier_loss_count = count_leader_losses()
    with ThreadPoolExecutor(1) as pool:
        light_outcomes = pool.submit(run_clients, len(requests), duration, make_light_client, 1000)
        print("flood:", dict(run_clients(client_count, duration, make_heavy_client, 2000)))
    outcomes = light_outcomes.result()
    print("other key:", dict(outcomes))
    failed_count = outcomes.total() - outcomes["2xx"]
    return failed_count, (f"{failed_count} of another key's {outcomes.total()} requests failed, "
                          f"and the members logged the loss of their leader {count_leader_losses() - earlier_loss_count} times")
