"""Without a cluster ID, a command uses another cluster if that has half of --meta and the other half is silent.

Two clusters of one member each share a secret, and --meta names both. The intended one is stopped (--control: it runs).
Expected: `photostore key create` fails.
"""
from deployment import Deployment
from scenario import IS_CONTROL, report_result

with Deployment() as deployment:
    addresses = [deployment.add_node(name, "meta").address for name in ("intended", "other")]
    for address in addresses:
        deployment.run("init", "--meta", address, check=True)
    if not IS_CONTROL:
        deployment.stop("intended")
    result = deployment.run_logged("key", "create", "application", "--read", "photos", "--meta", ",".join(addresses))
    has_key = "application" in deployment.run("key", "list", "--meta", addresses[1], check=True).stdout
    report_result(has_key, f"the command exited with {result.returncode}, and the other cluster has the key: {has_key}")
