# Uploads fill the small racks, and the cluster stays degraded or unsettled

**Found by** [the measurement of unequal racks](../even-bytes.md). It is still open.

**How it shows.** Racks of 6, 3, 2 and 1 disks of 32 MiB get uploads for 99% of their usable space. The three smaller racks become full, later uploads go to the large one alone, and the status is `DEGRADED`.
At 95 and 96% it was `SAFE` in three of three runs. In the one with enough objects to be balanced, 15 moves waited for space, and the status said so.

**Cause.** A photo of 100,000 bytes takes 102,400 on a disk, so 99% of the usable space in photos is 101.4% on the disks. The six small disks hold 1,968 copies, and the spread needs 1,992. No placement avoids that.
The waiting moves would take [the last 10% of a disk](repair-takes-upload-space.md).

**Options, none of them built.**

- Refusing the uploads that lose the spread keeps the status `SAFE`. It ends the documented rule that uploads continue, and would also apply while one rack is full for another reason.
- Letting moves take the upload reserve settles the cluster at 98%, and brings back the bug for which that reserve exists.
- The usable space could subtract the overhead of the records, but that depends on the sizes of future uploads.

**Test.** `uploads_fill_unequal_racks` is expected to fail.
