"""The secret file of a data node suffices to create an access key, and so to read every photo.

`key create` runs with that file (--control: with the secret of no node).
Expected: the metadata group refuses the command.
"""
from deployment import Deployment
from scenario import IS_CONTROL, report_result

with Deployment() as deployment:
    deployment.create_metadata_group("--partitions", 16, "--replicas", 1)
    secret_file = deployment.env["PHOTOSTORE_SECRET_FILE"]
    deployment.add_node("data-1", "data", secret_file=secret_file)
    deployment.wait_until_ready("data-1")
    if IS_CONTROL:
        secret_file = deployment.root / "other-secret"
        deployment.run("secret", secret_file, check=True)
    result = deployment.run("key", "create", "reader", "--read", "*", "--secret-file", secret_file)
    report_result(result.returncode == 0, f"key create exits with {result.returncode} {result.stderr[-200:]}")
