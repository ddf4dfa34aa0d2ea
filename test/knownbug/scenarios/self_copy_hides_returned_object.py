"""`check-erased` exits with 0 for a photo that `restore --until` has brought back, once its metadata has changed.

A photo is deleted and brought back. A copy onto itself sets its Cache-Control (--control: it does not), and the archive
is removed.
Expected: `check-erased` for a time after the delete fails, because the photo exists.
"""
from erasure import ArchivedCluster, mark_time
from scenario import IS_CONTROL, report_result

TARGET = {"Bucket": "photos", "Key": "users/1234/a.jpg"}

with ArchivedCluster() as cluster:
    cluster.start_archive()
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    client.put_object(**TARGET, Body=b"deleted photo")
    until = mark_time()
    cluster.run_logged("collection", "off", check=True)
    client.delete_object(**TARGET)
    before = mark_time()
    cluster.run_logged("restore", cluster.archive, "--until", until, check=True)
    cluster.run_logged("collection", "on", check=True)
    if not IS_CONTROL:
        client.copy_object(**TARGET, CopySource=TARGET, MetadataDirective="REPLACE", CacheControl="max-age=600")
    exit_status = cluster.check_erased(before)
    body = client.get_object(**TARGET)["Body"].read()
    report_result(exit_status == 0, f"check-erased exited with {exit_status}, and a GET returns {body!r}")
