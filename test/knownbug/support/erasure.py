"""The steps that the scenarios of `check-erased` and `undo` share."""
import datetime
import shutil
import time

from cluster import Cluster
from scenario import wait_until


def mark_time() -> str:
    """Returns a time that is 1.2 s away from every earlier and later request."""
    time.sleep(1.2)
    marked_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(1.2)
    return marked_time


class ArchivedCluster(Cluster):
    """A small cluster that erases within seconds."""

    def __init__(self) -> None:
        super().__init__("--meta-nodes=1", "--data-nodes=3", "--gateways=1", "--gc-grace=2s",
                         "--node-flag=meta:--erasure-interval=2s")
        self.archive = self.root / "archive"

    def start_archive(self) -> None:
        self.follower = self.spawn("backup", "--follow", self.archive, log_name="archive.log")
        wait_until(lambda: "wrote a checkpoint" in (self.root / "archive.log").read_text(), 60, "the first checkpoint")
        time.sleep(1.2)

    def check_erased(self, before: str) -> int:
        """Removes the archive, and repeats `check-erased` for up to 40 s until it passes. Returns its exit status."""
        self.follower.kill()
        shutil.rmtree(self.archive)
        arguments = ("check-erased", "--before", before, "--no-backups", "--versions-gone", mark_time())
        deadline = time.monotonic() + 40
        while (exit_status := self.run(*arguments).returncode) and time.monotonic() < deadline:
            time.sleep(1)
        return exit_status
