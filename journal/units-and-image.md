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

## Following the manual of release 0.5.0

The procedures were followed as written, in a network namespace with four addresses, loop devices as disks, and a script that ran each unit's `ExecStart` as its user.
`systemd-analyze verify` accepted every unit, and `set-up-disks.sh` ran on 36 loop devices with its calls of `systemctl` only printed. No kubelet and no Kafka broker took part.

The run covered the upgrade from 0.4.0 with a hold, a partial return and the finalization, during which none of about 5,100 requests through nginx and HAProxy 2.6 failed.
It also covered a migration from MinIO and a mirror to it, a webhook, adding and wiping the SSD, the public cache, `undo`, `restore --until`, an exact restore, an inventory, and both rotations.
A local cluster served for coding in three zones, the replacement of a member's disk, of its host and of a data disk, and the last resort.

| The manual | What happened |
|---|---|
| Migration named `--unlisted-keys` only after the switch | From MinIO, every check of steps 3 and 4 exited with 2 |
| The rotation of the secret said to derive a read-only credential again | `photostore secret` refuses an existing file |
| The changelog said to wait for `recoverable` | The status has that word only in `not recoverable now` |
| The upgrade did not say how long a process of 0.4.0 blocks | `upgrade finalize` was refused just after the last old process had exited, and worked later |
| The two examples of Object Lock | The second failed after the first, because a change from `GOVERNANCE` needs the bypass |
| The example of a transition | It replaced the lifecycle rule that the deployment had set |

## Further cases and limits

- With 36 disks of 20 TB, 128 GiB and an SSD of 15.36 TB, `set-up-disks.sh` gives each node a `--memory` of 1,891 MiB and a cache of 383 GB.
- That script leaves memory for each node's stored blobs if they average 750 KB or more.
| The replacement of a member's disk did not say what to wait for | The status still said `SAFE` 0.6 s after the member had stopped. A script then stopped and wiped a second member, which left no majority |
