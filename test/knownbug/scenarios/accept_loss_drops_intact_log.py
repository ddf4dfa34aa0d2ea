"""`restore --accept-loss` drops the whole log since the checkpoint if one segment is lost, not only what follows.

On nine data nodes, an access key is revoked, and objects are stored until the log has four new segments. The metadata
disks are lost, with the three data disks of the second or third segment (--control: three that leave every segment a
copy).
Expected: the index at the end of the preceding segment, with hundreds of objects and the key revoked.
"""
import itertools
import re
import time

from cluster import MEMBERS, Cluster
from scenario import IS_CONTROL, report_result, wait_until

with Cluster("--data-nodes", "9", "--gateways", "1", "--partitions", "128", "--log-size", "16MiB") as cluster:
    def find_log_blobs() -> dict[bytes, frozenset[str]]:
        """Returns the nodes of each blob of the recovery log, whose ID has b1 and LOG in its bytes 8 to 11."""
        holders: dict[bytes, frozenset[str]] = {}
        for name in cluster.list_node_names("data"):
            for path in cluster.get_node_directory(name).glob("*.segment"):
                for blob_id in re.findall(rb"\xb1LOG.{4}", path.read_bytes(), re.DOTALL):
                    holders[blob_id] = holders.get(blob_id, frozenset()) | {name}
        return holders

    wait_until(lambda: cluster.is_reported_recoverable() and cluster.get_status()["settled"], 60, "the first checkpoint")
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    key_id, _ = cluster.create_key("leaked", "photos")
    cluster.run("data-key", "rotate", "--now", check=True)  # This causes a checkpoint, which has the access key.
    time.sleep(5)
    cluster.run("key", "revoke", key_id, check=True)
    cluster.run("background", "pause", check=True)  # The copies stay where they were written.
    earlier_ids, put_count = set(find_log_blobs()), 0
    segment_ids: list[bytes] = []
    while len(segment_ids) < 4 and put_count < 6000:
        for put_count in range(put_count + 1, put_count + 51):
            client.put_object(Bucket="photos", Key=f"photo-{put_count}", Body=b"")
        segment_ids += find_log_blobs().keys() - earlier_ids - set(segment_ids)
    time.sleep(5)
    holders_by_id = find_log_blobs()
    holder_sets = list(holders_by_id.values())
    if IS_CONTROL:
        candidates = [frozenset(names) for names in itertools.combinations(cluster.list_node_names("data"), 3)]
    else:
        candidates = [holders_by_id[blob_id] for blob_id in segment_ids[1:3]]
    lost_names = next(names for names in candidates if sum(other <= names for other in holder_sets) == (0 if IS_CONTROL else 1))

    cluster.kill(*lost_names, *cluster.list_node_names("meta"))
    cluster.replace_disks(*MEMBERS)
    cluster.run_logged("restore", "--accept-loss", "--open", check=True)
    time.sleep(3)
    object_count = sum(page["KeyCount"] for page in client.get_paginator("list_objects_v2").paginate(Bucket="photos"))
    is_key_valid = key_id in cluster.run("key", "list", check=True).stdout
    report_result(object_count == 0,
                  f"the index has {object_count} of {put_count} objects, and the access key that was revoked "
                  f"before the first of them is valid={is_key_valid}")
