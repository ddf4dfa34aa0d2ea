"""One bucket request at the loss of the recovery log's write quorum makes every bucket unreadable.

Two of three data nodes are paused. 0.3 s later, a client sends CreateBucket for another bucket that exists already, as
rclone does before an upload. --control sends a PUT instead.
Expected: that request gets 503, and GET and LIST of the bucket "photos" succeed from the third replica.
"""
import signal
import time

from cluster import Cluster
from scenario import IS_CONTROL, get_error, report_result

with Cluster("--data-nodes", "3", "--partitions", "64", "--gateways", "1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    client.create_bucket(Bucket="other")
    client.put_object(Bucket="photos", Key="photo", Body=b"photo")
    cluster.wait_until_recoverable()

    for name in ("data-1", "data-2"):
        cluster.send_signal(name, signal.SIGSTOP)
    time.sleep(0.3)
    if IS_CONTROL:
        print("PUT:", get_error(client.put_object, Bucket="other", Key="key"))
    else:
        print("CreateBucket:", get_error(client.create_bucket, Bucket="other"))
    time.sleep(15)
    errors = {
        "GET": get_error(client.get_object, Bucket="photos", Key="photo"),
        "LIST": get_error(client.list_objects_v2, Bucket="photos"),
    }
    print(errors)
    print(cluster.get_status_text())

    cluster.send_signal("data-1", signal.SIGCONT)
    time.sleep(3)
    print("GET after the return of data-1:", get_error(client.get_object, Bucket="photos", Key="photo") or "200")
    failed_reads = [name for name, error in errors.items() if error]
    report_result(bool(failed_reads),
                  f"with one live replica and an unchanged bucket, the failed reads are {failed_reads}")
