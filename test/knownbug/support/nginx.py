"""Runs nginx in front of a Cluster that was started with --https."""
import os
import shutil
import subprocess
from typing import Any

from cluster import Cluster
from scenario import EXTRA_PORT, REPOSITORY_ROOT, wait_until_listening

PROXY_PORT = EXTRA_PORT + 1


def start_nginx(cluster: Cluster, gateway_addresses: list[str], extra_listen_address: str = "", **client_config: Any) -> Any:
    """Runs the shipped configuration with local addresses and paths, and returns a client for it.

    nginx also serves HTTP at extra_listen_address, unless that is empty.
    """
    root = cluster.root
    (root / "proxy.pem").write_text("".join((cluster.directory / name).read_text() for name in ("certificate.pem", "key.pem")))
    text = (REPOSITORY_ROOT / "deploy/nginx/photostore.conf").read_text()
    replacements = {"192.0.2.1:9000": gateway_addresses[0], "192.0.2.2:9000": gateway_addresses[1],
                    "/etc/photostore/proxy.pem": f"{root}/proxy.pem", "listen 443": f"listen 127.0.0.1:{PROXY_PORT}"}
    if extra_listen_address:
        replacements["listen 443"] = f"listen {extra_listen_address}:{PROXY_PORT}; {replacements['listen 443']}"
    for shipped_text, local_text in replacements.items():
        assert shipped_text in text, f"the configuration lacks {shipped_text!r}"
        text = text.replace(shipped_text, local_text)
    temporary_paths = "".join(f"{name}_temp_path {root}/{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (root / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {root}/nginx.pid; error_log {root}/error.log; events {{}}\n"
        f"http {{ {temporary_paths} access_log off;\n{text.replace('/var/log/nginx', str(root))}}}\n")
    program = shutil.which("nginx") or "/usr/sbin/nginx"
    cluster.children.append(subprocess.Popen([program, "-e", root / "error.log", "-c", root / "nginx.conf"]))
    wait_until_listening("127.0.0.1", PROXY_PORT)
    os.environ["AWS_CA_BUNDLE"] = cluster.env["AWS_CA_BUNDLE"]
    cluster.endpoints.append(f"https://127.0.0.1:{PROXY_PORT}")
    return cluster.make_client(len(cluster.endpoints) - 1, **client_config)
