"""What both kinds of cluster share: a temporary directory, admin commands and S3 clients."""
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import boto3
import botocore.config

from scenario import BINARY


class ProcessGroup:
    """A context manager that ends its child processes and removes its directory."""

    def __init__(self) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="known-bug-"))
        self.env = dict(os.environ)
        self.children: list[subprocess.Popen[Any]] = []

    def __exit__(self, *_: Any) -> None:
        for child in self.children:
            child.kill()
            child.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def run(self, *arguments: Any, check: bool = False, timeout: float = 180) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([BINARY, *map(str, arguments)], env=self.env, stdin=subprocess.DEVNULL, capture_output=True,
                                text=True, timeout=timeout)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout[-500:]}{result.stderr[-500:]}")
        return result

    def run_logged(self, *arguments: Any, check: bool = False) -> subprocess.CompletedProcess[str]:
        result = self.run(*arguments, check=check)
        output = (result.stdout + result.stderr).strip().replace("\n", "\n    ")
        print(f"$ photostore {' '.join(map(str, arguments))} (exit status {result.returncode})\n    {output[-1500:]}", flush=True)
        return result

    def spawn(self, *arguments: Any, log_name: str, **variables: str) -> subprocess.Popen[Any]:
        """Runs photostore in the background until the group ends."""
        with (self.root / log_name).open("a") as log:
            self.children.append(subprocess.Popen([BINARY, *map(str, arguments)], env=self.env | variables, stdout=log, stderr=log))
        return self.children[-1]

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.run("status", "--json").stdout or "{}")

    def get_status_text(self) -> str:
        return self.run("status").stdout

    def get_status_line(self, label: str) -> str:
        return " ".join(next(line for line in self.get_status_text().splitlines() if line.startswith(label)).split())

    def is_reported_recoverable(self) -> bool:
        return "can restore the exact index" in self.get_status_text()

    def create_key(self, name: str, bucket: str) -> tuple[str, str]:
        """Returns the ID and the secret of a new access key that may read and write bucket."""
        result = self.run("key", "create", name, "--json", "--read", bucket, "--write", bucket, check=True)
        key = json.loads(result.stdout)
        return key["access_key_id"], key["secret_access_key"]


def make_s3_client(endpoint: str, access_key: str, secret_key: str, **config: Any) -> Any:
    """Returns a boto3 client that does not retry."""
    settings = {"signature_version": "s3v4", "retries": {"total_max_attempts": 1}, "max_pool_connections": 64} | config
    return boto3.session.Session().client("s3", endpoint_url=endpoint, region_name="us-east-1", aws_access_key_id=access_key,
                                          aws_secret_access_key=secret_key, config=botocore.config.Config(**settings))
