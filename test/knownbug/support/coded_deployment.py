"""A deployment with erasure-coded photos."""
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from deployment import Deployment
from scenario import wait_until

PHOTO_SIZE = 270_000


class CodedDeployment(Deployment):
    def create_topology(self, node_flags: list[dict[str, Any]]) -> None:
        """Starts data-1, data-2 and so on, each with one element of node_flags, and creates the bucket "photos"."""
        self.add_node("meta-1", "meta")
        self.initialize_cluster("--partitions", 32)
        self.wait_until_ready("meta-1")
        self.run("background", "gc-grace", "4s", check=True)
        for number, flags in enumerate(node_flags, 1):
            self.add_node(f"data-{number}", "data", **flags)
        self.add_node("gateway-1", "gateway")
        self.wait_until_settled()
        self.make_client().create_bucket(Bucket="photos")

    def put_photos(self, prefix: str, photo_count: int, storage_class: str) -> None:
        client = self.make_client()

        def put_photo(index: int) -> None:
            body = os.urandom(PHOTO_SIZE + index)
            client.put_object(Bucket="photos", Key=f"{prefix}{index}", Body=body, StorageClass=storage_class)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(put_photo, range(photo_count)))

    def code_objects(self) -> None:
        """Returns once the queued blobs are in stripes, and their replicas have left the disks."""
        def is_collected() -> bool:
            counts = json.loads(self.run("fsck", "--json").stdout or "{}")
            return not (counts.get("pending") or counts.get("orphans"))

        self.run_logged("cold", "scan", "--wait", check=True)
        wait_until(is_collected, 90, "collection")
        time.sleep(2)
