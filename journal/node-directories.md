# Which directory may become a node

## Problem

A data node must join given only a directory, so an empty one means a new disk, and a new disk replaces the node whose name it has.
Three mistakes looked the same:

- Two disks at `/srv/photostore/01/data` and `/srv/photostore/02/data` had the same default name, and replaced each other on a restart.
- A disk that was not mounted left an empty directory on the root file system.
- A directory of another program was formatted. The file `lock` in it was truncated, and a metadata node deleted `raft/checkpoints`.

## Options

| Question | Option | Verdict |
|---|---|---|
| Default name | Add the disk ID | Never collides, but a replaced disk would wait for the repair delay |
| | Add a hash of the path | Chosen. A flag in the identity file lets earlier directories keep their names |
| Missing mount | Require a format command or a flag | A node could no longer join by starting |
| | Require a mount point | Refuses local clusters and containers |
| | Refuse if `/etc/fstab` lists a mount that is not active | Chosen. The systemd units assert their mount themselves |
| Foreign files | Refuse anything but an empty directory | Refuses `lost+found`, and what a running node writes while its directory is emptied |
| | Also accept a node's own files whose size or checksum fits | Chosen. The check precedes the lock, which truncates |

A mount that neither `/etc/fstab` nor a unit declares cannot be told from a new disk. The interim directories then take writes, and
may hold all copies of an object when the disks return. A test with three such nodes showed that the placement map already used them
as sources if they were given other names. Under their own names the leader refused them for as long as the disks ran, and their objects
stayed dangling. A disk with blobs now answers a lasting refusal by adding its disk ID to its name.

## Further cases and limits

- A node's identity is its disk, so disks may exchange their mount points and names without any copying. A disk whose name another has taken is listed as `NAME-` and eight digits.
  If you have replaced that disk, retire it under this name to start its repair at once. Never run a clone of a disk, because it takes over the identity while the original is `down`.
