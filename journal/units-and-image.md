# Running the systemd units and the image

## Problem

The units and the image had only been read. No Docker engine was available, and the test machine does not run systemd.

## Method

QEMU emulated a Debian 12 machine with Linux 6.1 and systemd 252. A script followed `docs/deploy.md` from the release archive, with one metadata node,
data disks on ext4, XFS and btrfs, a flash cache, and `MemoryMax=512M` for each role without `--memory`. In the same machine, runc ran the three roles
from a root file system that was assembled as the Dockerfile says: read-only, with its user and volumes, no capability, and 512 MiB. `docker build` was not run.

## Results

| Step | Result |
|---|---|
| `systemctl enable --now` for all five units, then a reboot | The backup did not start again, because its unit had no `[Install]` section. With one it does |
| The gateway unit on port 80, and logrotate | Both work |
| 200 slow uploads of 1 MiB to the image | All succeed |
| The same to the unit with `--spool-dir` | The spool is used. 71 succeeded when 10 ended each second, and 197 at 1.7 a second. Without emulation and systemd, all 200 did |
| Deleting every second of 100 objects of 1 MiB | 49 to 50 MiB return on each file system |
| All three disks mounted read-only | The nodes start, and all 50 objects are read |
| A mirror into the image's cluster, and `restore --dry-run` from the unit's archive | Both work |

No process was killed for its memory. The failed uploads were timeouts, during which all three data nodes were slow at once. In the first run the gateway
also made no progress for 2 s. The emulator shared a host with a load average of 60 to 95, which is the likely cause, but no run on an idle host confirms it.
