"""After a restore with two of four data nodes down, every read gets 503, although the command has succeeded.

Two data nodes are killed (--control: one), and GET still succeeds. Then every metadata disk is replaced, and
`photostore restore` runs.
Expected: GET and LIST succeed, as they did before the loss of the metadata disks.
"""
import time

from cluster import MEMBERS, Cluster
from scenario import IS_CONTROL, get_error, report_result

with Cluster("--data-nodes", "4", "--partitions", "64", "--gateways", "1") as cluster:
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    client.put_object(Bucket="photos", Key="photo", Body=b"photo")
    cluster.wait_until_recoverable()

    cluster.kill(*("data-1",) if IS_CONTROL else ("data-1", "data-2"))
    time.sleep(4)
    assert client.get_object(Bucket="photos", Key="photo")["Body"].read() == b"photo"
    cluster.replace_disks(*MEMBERS)
    restore = cluster.run("restore")
    print("restore:", restore.returncode, restore.stdout.strip() or restore.stderr.strip().splitlines()[-1])
    time.sleep(15)
    errors = {
        "GET": get_error(client.get_object, Bucket="photos", Key="photo"),
        "LIST": get_error(client.list_objects_v2, Bucket="photos"),
    }
    print(errors)

    cluster.start("data-1")
    time.sleep(4)
    print("GET after the return of data-1:", get_error(client.get_object, Bucket="photos", Key="photo") or "200")
    failed_reads = [name for name, error in errors.items() if error]
    report_result(bool(failed_reads),
                  f"restore exits with {restore.returncode}, and 15 s later the failed reads are {failed_reads}")
