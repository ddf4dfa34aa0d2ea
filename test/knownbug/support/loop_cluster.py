"""A local cluster on small file systems. Loop devices need root."""
import subprocess
from pathlib import Path
from typing import Any

from cluster import Cluster


class LoopCluster(Cluster):
    """A cluster whose directories can move to ext4 loop file systems."""

    mount_points: tuple[Path, ...] = ()

    def mount_loop_device(self, directory: Path, size_mib: int) -> None:
        """Copies directory to a new file system, and mounts that on it. Its nodes must be stopped."""
        image = self.root / f"{len(self.mount_points)}.img"
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", "-d", directory, image, f"{size_mib}M"],
                       check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image, directory], check=True)
        self.mount_points += (directory,)

    def __exit__(self, *error: Any) -> None:
        for directory in self.mount_points:
            subprocess.run(["umount", "--lazy", directory])
        super().__exit__(*error)
