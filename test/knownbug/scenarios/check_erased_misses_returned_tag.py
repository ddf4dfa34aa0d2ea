"""`check-erased` exits with 0 although `restore --until` has put a removed tag back.

In a bucket with versioning (--control: without), a photo gets a tag, which is then removed. `restore --until` returns
to the time between, and the archive is removed.
Expected: `check-erased` for a time after the removal fails, because the photo has the tag.
"""
from erasure import ArchivedCluster, mark_time
from scenario import IS_CONTROL, report_result

TARGET = {"Bucket": "photos", "Key": "users/1234/a.jpg"}

with ArchivedCluster() as cluster:
    cluster.start_archive()
    client = cluster.make_client()
    client.create_bucket(Bucket="photos")
    if not IS_CONTROL:
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    client.put_object(**TARGET, Body=b"photo")
    client.put_object_tagging(**TARGET, Tagging={"TagSet": [{"Key": "location", "Value": "home"}]})
    until = mark_time()
    client.delete_object_tagging(**TARGET)
    before = mark_time()
    cluster.run_logged("restore", cluster.archive, "--until", until, check=True)
    exit_status = cluster.check_erased(before)
    tags = client.get_object_tagging(**TARGET)["TagSet"]
    report_result(exit_status == 0 and bool(tags),
                  f"check-erased exited with {exit_status}, and the photo has the tags {tags}")
