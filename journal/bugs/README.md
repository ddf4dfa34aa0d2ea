# Bugs

Each entry says who found a bug, how it showed, its cause, its fix with the cost, and its test.

- [Returning to the former directories after a restore fenced the group](abandoned-restore-fences-former-directories.md)
- [Abandoned writes behind nginx hold the gateway's connections](abandoned-writes-hold-connections.md)
- [A second restore duplicated an upload whose re-encryption the first had not seen](absent-reencryption-returns-twice.md)
- [A gateway crashed at its start under an address-space limit](address-space-limit.md)
- [An admin command failed because the group was still starting](admin-command-times-out-at-start.md)
- [After `open --key`, the admitted key's conditional writes got 503](admitted-key-conditional-write.md)
- [No alert fired for an archive that stopped in its first 30 minutes](alert-misses-young-archive.md)
- [`clock set` broke an archive that was dated by the cluster time](archive-after-clock-set.md)
- [The archive cannot restore to its end after a gap](archive-end-after-a-gap.md)
- [The archive removed its last intact checkpoint](archive-expires-last-intact-checkpoint.md)
- [The refusal of a damaged archive named nothing that could be restored](archive-refusal-without-remedy.md)
- [`aws s3 sync` omits a file after a gateway dies behind HAProxy](aws-sync-omits-files.md)
- [A backdated version landed below earlier writes](backdated-too-far.md)
- [A hash match dropped an acknowledged copy](backdating-by-hash.md)
- [Delivered events stayed in the backlog after a discard](backlog-stays-after-discard.md)
- [`backup` failed if its source stopped during the download](backup-ends-with-its-source.md)
- [`backup` hung if the disk of the first member hung](backup-hangs-on-hung-member.md)
- [A transfer in progress lost its memory to new ones](begun-transfer-loses-its-memory.md)
- [Two branches of one state reused version IDs](branches-reuse-version-ids.md)
- [Cached bucket settings exceeded a gateway's memory](bucket-cache-exceeds-memory.md)
- [One unstored change of a bucket blocked every read](bucket-change-blocks-all-reads.md)
- [`bucket list` missed a version that was backdated later](bucket-list-misses-backdated-version.md)
- [ListBuckets ignored `bucket-region`](bucket-region-ignored.md)
- [Bucket settings exceeded a member's memory](bucket-settings-exceed-member-memory.md)
- [Log nodes overwrote entries that no segment held](bulk-deletes-open-a-log-gap.md)
- [Vnodes move among equal, healthy disks](busy-disks-defeat-steering.md)
- [The nginx cache took a replaced photo for the former one](cache-validators.md)
- [A restore loses the deletes and other changes that follow the backup](changes-after-the-backup.md)
- [`check-erased` passed after a restore while old versions were readable](check-erased-after-restore.md)
- [`check-erased` forgot an unregistered disk](check-erased-forgets-unknown-disk.md)
- [`check-erased` ignored replaced disks](check-erased-ignores-replaced-disks.md)
- [`check-erased` missed the blobs of a backdated PUT](check-erased-misses-backdated-put.md)
- [`check-erased` missed an overwritten version that was copied back after `open`](check-erased-misses-late-copy-back.md)
- [`check-erased` missed the blobs of an interrupted PUT](check-erased-misses-unfinished-put.md)
- [`check-erased` missed a disk that joined after the backup](check-erased-misses-unknown-disk.md)
- [After an upgrade, `check-erased` named a tag that no blob held](check-erased-names-unsealed-tag.md)
- [`check-erased` skipped an archive behind a symbolic link](check-erased-skips-linked-archive.md)
- [`check-stop` allowed stopping the last source](check-stop-allowed-last-source.md)
- [`node check-stop` announced a repair that a maintenance postpones](check-stop-ignores-maintenance.md)
- [`node check-stop` allowed the end of the majority](check-stop-ignores-members.md)
- [`node check-stop` did not see the members of the Helm chart](check-stop-misplaces-members-in-pods.md)
- [`node check-stop --wait` never returned with members of 0.4.0](check-stop-waits-for-labels-of-old-members.md)
- [An election restarted the upload of a checkpoint](checkpoint-upload-and-elections.md)
- [After a kill during its start, a member called its intact index corrupt](checkpoint-without-manifest.md)
- [`clock set` accepted the clock of one slow host](clock-set-accepts-one-slow-host.md)
- [Skew between gateways made an overwritten upload current after a restore](clock-skew-reorders-uploads.md)
- [A brief backward clock step stopped a sole member's lifecycle rules](clock-step-delays-lifecycle.md)
- [A lifecycle rule aborted uploads in a closed cluster](closed-cluster-aborts-uploads-by-rule.md)
- [Clients that wait for each answer got 503 for as long as they ran](closed-loop-refusals.md)
- [A change of the erasure code filled the disks](code-change-fills-disks.md)
- [A PUT that got 412 replaced the object after a restore](collected-failure-record.md)
- [`collection off` failed while all data nodes were down](collection-off-needs-data-nodes.md)
- [`collection off` failed while a restarted group waited for its data nodes](collection-off-refused-after-group-restart.md)
- [A commit was acknowledged although no data node had stored its witness](commit-acknowledged-without-witness.md)
- [A completion after a restore was acknowledged without its bytes](completion-with-collected-part.md)
- [Two runs of finish-restore duplicated versions](concurrent-salvage.md)
- [Acknowledged conditional uploads were not copied back](conditional-upload-not-copied-back.md)
- [`member confirm` did not end an outage if the same log nodes were chosen again](confirm-awaits-rolled-back-nodes.md)
- [Writes behind nginx deadlocked at the connection limit](confirmations-deadlock-at-connection-limit.md)
- [Commits waited behind the confirmations of a returning zone](confirmations-delay-commits.md)
- [The console was blank, kept an old lookup, and omitted reasons](console-is-blank-or-keeps-an-old-lookup.md)
- [A hung console showed an old outage, with a new time](console-shows-old-outage.md)
- [A backup between salvage and the copy back returned a re-encrypted upload twice](continued-restore-duplicates-reencryption.md)
- [A continued restore took the kind of the restore that continued it](continued-restore-loses-its-kind.md)
- [A continued restore lost an upload with the bytes of an earlier version](continued-restore-loses-reverted-edit.md)
- [Fifteen contradictions in the manual](contradictions-in-the-manual.md)
- [A copy committed although a policy no longer allowed its source](copy-authorized-only-at-its-start.md)
- [After an upgrade during a restore of 0.2.0, the copy back left overwrites and revived a bucket](copy-back-misjudges-restore-of-old-release.md)
- [finish-restore copied nothing back after salvage and collection on](copy-back-skipped.md)
- [A backup or snapshot stayed with a source whose disk had become very slow](copy-stays-with-slow-member.md)
- [A corrected slow clock stays in a stopped mirror's lag](corrected-slow-clock-ages-stopped-mirror.md)
- [One corrupt block made a member exit after every start](corrupt-block-crash-loop.md)
- [A checkpoint whose last copy was corrupt was not replaced](corrupt-checkpoint-stays.md)
- [A member with a corrupt log exited before the others had elected a leader](corrupt-member-exits-before-election.md)
- [A crash just after a membership change left no leader](crash-after-member-change.md)
- [A damaged checkpoint blocked all retention](damaged-checkpoint-blocks-retention.md)
- [`check-erased` passed a node whose former flash directory held deleted bytes](damaged-flash-list-is-forgotten.md)
- [One flipped bit in a member's manifest made the data nodes delete acknowledged objects](damaged-manifest.md)
- [A rotated data key could be lost together with the index](data-key-newer-than-backup.md)
- [Date conditions missed some changes](date-conditions-miss-changes.md)
- [A date in a named zone was read as UTC](date-in-a-named-zone.md)
- [A key that was written once failed conditions on its own date](date-shared-with-other-key.md)
- [`1,5GiB` meant 15 GiB](decimal-comma-multiplies-a-size.md)
- [An overwrite got an earlier `Last-Modified`](decreasing-last-modified.md)
- [A decrypted index stayed in the temporary directory](decrypted-index-stays-in-temporary-directory.md)
- [The mirror could not copy an object with 6 KiB of content headers and no type](default-type-exceeds-header-limit.md)
- [A delayed admin command could undo a later one](delayed-admin-command.md)
- [A delayed registration superseded a running node](delayed-registration.md)
- [A delayed write revived an object in a bucket that was deleted and created again](delayed-write-in-recreated-bucket.md)
- [Delete markers used up the reserve of the metadata disks](delete-markers-fill-the-reserve.md)
- [`restore --until` could not read deleted objects after a join](deleted-blobs-stay-behind-in-a-rebalance.md)
- [finish-restore created a deleted bucket again](deleted-bucket-returns.md)
- [A new object passed the date conditions of a deleted one](deleted-date-is-forgotten.md)
- [After `clock set`, date conditions missed the change of a deleted key](deleted-key-hides-change-after-clock-set.md)
- [Deleting versions below a large object stalled the members](deletes-below-a-large-object.md)
- [Deletes use up the reserve of a metadata disk (open)](deletes-exhaust-the-metadata-reserve.md)
- [Deletes of absent keys grew a full index](deletes-grow-a-full-index.md)
- [A key that may not delete destroyed objects by overwriting them](deny-deletes-key-overwrites.md)
- [A member that was known to differ stopped the intact leader](differing-member-disputes-checksum.md)
- [Members kept answering when no majority agreed on a checksum](disputed-checksum.md)
- [A distant client could not write a busy key](distant-writer-starves.md)
- [One key's XML bodies got those of other keys refused](document-pool-without-shares.md)
- [A zone without a copy, and wrong advice after the loss of two zones](domains-without-a-copy.md)
- [Slow downloads of a large object took a gateway far above its memory](downloads-each-keep-a-manifest.md)
- [The gate refused requests of a backlog that was draining](draining-backlog-refused.md)
- [A draining gateway committed an upload that nginx had held](draining-gateway-skips-confirmation.md)
- [drop-lost took a replaced disk for an empty one](drop-lost-ignores-replaced-disks.md)
- [finish-restore dropped the objects of nodes that restarted](drop-without-an-answer.md)
- [A late disk lost the objects that were written after the restore](dropped-upload-of-the-new-lineage.md)
- [A dry run of a restore never ended under load](dry-run-under-load.md)
- [A cluster without a data node tolerated two failures](empty-cluster-tolerates-failures.md)
- [An empty or repeated argument selected other objects](empty-or-repeated-selection.md)
- [An empty path meant the working directory](empty-path-is-working-directory.md)
- [An empty data node had no reserve file](empty-store-has-no-reserve.md)
- [An upload with `Content-Encoding: my-aws-chunked` was refused](encoding-contains-aws-chunked.md)
- [Erased records counted as copies](erased-records-counted-as-copies.md)
- [`check-erased` accepted a directory without the backups](erasure-check-accepts-empty-backup-directory.md)
- [`check-erased` certified a returned object that had been moved](erasure-check-ignores-moved-objects.md)
- [`check-erased` certified objects that had been brought back](erasure-check-ignores-returned-objects.md)
- [`check-erased` missed a departed disk's files in an unused `--log-dir`](erasure-check-ignores-unused-log-directory.md)
- [`check-erased` trusted an earlier checkpoint of the recovery log](erasure-check-trusts-a-superseded-checkpoint.md)
- [`check-erased` certified an object whose bucket had just been deleted](erasure-deleted-bucket.md)
- [A fast clock let `check-erased` select a generation before the deletion](erasure-fast-clock.md)
- [`check-erased` certified a deleted version that was still readable](erasure-hidden-version.md)
- [`check-erased` missed deleted tags on the data disks](erasure-misses-sealed-tags.md)
- [`check-erased` missed tags that no change of tags in format 4 had removed](erasure-misses-untracked-tags.md)
- [A running node with a failed disk could be retired and forgotten too early](failed-disk-removed-early.md)
- [Failed SSDs stopped the recovery log of a small cluster](failed-ssds-stop-the-log.md)
- [A tag with U+FFFF kept a mirror's copy public](failed-update-keeps-copy-public.md)
- [A restore made a failed upload current](failed-upload-copied-back.md)
- [The record of a failed write revived a deleted blob](failed-write-revived-blob.md)
- [A failover waited for a member that was behind](failover-waits-for-a-lagging-member.md)
- [With a data node down, a PUT that got 503 replaced the object after a restore](failure-record-needs-every-owner.md)
- [`check-erased` passed a backup that a fast clock had dated](fast-backup-clock-passes-check-erased.md)
- [A fast follower made a new backup 20 hours old](fast-follower-overstates-backup-age.md)
- [One fast reading of the leader's clock ended `restore --until` early](fast-leader-ends-restore-early.md)
- [While a member was down, one fast member dated every upload in the future](fast-member-dates-uploads.md)
- [`finish-restore` did not wait for format 4](finish-restore-runs-at-format-3.md)
- [`finish-restore` skipped a late disk that had just registered](finish-restore-skips-starting-disk.md)
- [A backup from before the first upload lacked the first data key](first-data-key-newer-than-backup.md)
- [A lifecycle rule deleted the first uploads after a suspension](first-uploads-after-a-suspension-expire.md)
- [The test of returned space depended on the scheduler](flaky-space-test.md)
- [A flipped bit in `.flash-directories` let `check-erased` pass](flipped-bit-in-flash-list.md)
- [A restore without silent nodes reused sequencers and version IDs](forced-restore-continues-its-lineage.md)
- [A client's own X-Forwarded-For admitted its late write](forged-address-admits-late-write.md)
- [A forged request could use another key's queue](forged-request-in-another-queue.md)
- [Members on two branches of the log neither elect a leader nor accept a restore](forked-members-refuse-a-restore.md) (open)
- [A form's field with outer whitespace never compared equal to its mirrored copy](form-field-outer-whitespace.md)
- [A form was refused if its file name ended in a backslash](form-file-name-backslash.md)
- [The duplicate of a hedged write revived a deleted object of release 0.1.0](format-1-duplicate-revives-object.md)
- [A former grace period delayed collection](former-grace-delays-collection.md)
- [A former member's error hid why a group was rejected](former-member-hides-a-rejected-group.md)
- [A removed member that started after a restore stopped the gateways](former-member-stops-the-gateways.md)
- [A maintenance delayed the repair of last copies](former-owner-delays-last-copy.md)
- [A second restore made every later salvage of a fragment fail](fragments-after-second-restore.md)
- [With four replicas on five nodes, a restore did not tolerate the loss of three](frames-have-fewer-copies-than-blobs.md)
- [fsck reported faults when it could not connect](fsck-exit-status.md)
- [`fsck` reported orphans directly after `finish-restore`](fsck-orphans-after-restore.md)
- [An archive on a full disk never removed its expired files](full-archive-disk-never-expires.md)
- [Deletes stopped on a full cluster while one rack was down](full-cluster-without-a-rack-stops-deletes.md)
- [A full disk blocked a rebalancing](full-disk-blocked-rebalancing.md)
- [Full data disks without a `progress` file refuse deletes](full-disk-without-progress-file.md)
- [A full recovery log blocked the data nodes' confirmations](full-log-blocks-confirmations.md)
- [A metadata node stopped when other files took its disk's reserve](full-metadata-disk-stops-node.md)
- [A full node blocked the repair of its own damage](full-node-blocked-repair.md)
- [A full receiver blocked a retirement](full-receiver-blocked-retirement.md)
- [A full spool truncated downloads and failed uploads](full-spool-truncates-downloads.md)
- [A full SSD dropped frames that no segment held](full-ssd-drops-frames.md)
- [One fast clock hid the age of all later backups](future-backup-time.md)
- [`check-erased` passed over a delete marker with a future date](future-date-passes-check-erased.md)
- [A gateway that started before its members kept using another cluster](gateway-keeps-wrong-cluster.md)
- [Half of `--meta` selected another cluster](half-of-list-selects-other-cluster.md)
- [A member hung after a failed fsync](hang-after-failed-sync.md)
- [HAProxy could not return an object with many metadata fields](haproxy-header-count.md)
- [HAProxy dropped the request after an early refusal](haproxy-hides-close.md)
- [A header that stalled got status 400](header-timeout-status.md)
- [A held attempt took effect after its retry had been answered](held-attempt-follows-its-retry.md)
- [A PUT whose body a proxy held revived a deleted object](held-body-revives-object.md)
- [A held DELETE followed its unnumbered retry into a new bucket](held-delete-in-a-new-bucket.md)
- [A held PUT revived a key whose versions its client had removed](held-put-revives-purged-key.md)
- [A long release name left the storage nodes without pods](helm-long-name-creates-no-pods.md)
- [A `helm upgrade` that added zones deleted every node](helm-upgrade-deletes-the-nodes-of-a-zone.md)
- [SeaweedFS kept a deleted photo in an upload after `--delete-delay`](hidden-upload-outlasts-its-delay.md)
- [A hold or a gap in the log left a destroyed photo public at the mirror](hold-leaves-public-version.md)
- [Huge pages let a metadata node exceed `--memory`](huge-pages-exceed-memory.md)
- [One hung disk stopped all writes](hung-disk-stopped-writes.md)
- [One hung disk failed commits if it was alone in the second rack](hung-rack-fails-commits.md)
- [A snapshot transfer from a member with a hung disk never ended](hung-snapshot-source.md)
- [A part that was sent twice failed the completion](identical-part-fails-completion.md)
- [Background work waited for ever on an idle disk](idle-disk-never-dispatched.md)
- [The first write on an idle TLS connection got a needless 503](idle-tls-connection-gets-503.md)
- [Operations ignored conditions, ranges and checksums](ignored-conditions-and-ranges.md)
- [An unanswered PUT whose condition had never held replaced the object](impossible-condition-copied-back.md)
- [An upload stayed `incomplete` after its late disks had returned](incomplete-after-late-disks.md)
- [finish-restore --report omitted objects after an interruption](incomplete-restore-report.md)
- [The bytes of an interrupted part stayed until its upload ended](interrupted-part-is-not-collected.md)
- [A truncated or expired certificate replaced the working one](invalid-certificate-is-loaded.md)
- [`key import` took the header of a CSV file for the secret](key-import-takes-a-header-for-the-secret.md)
- [After an upgrade, --keys did not publish what release 0.3.0 had copied back](keys-ignore-former-copies.md)
- [copy-back --keys published private objects](keys-publish-private-copy.md)
- [copy-back --keys replaced a version with an older one](keys-revert-newer-version.md)
- [Labels and disk identities](labels-and-disk-identity.md)
- [One large entry stopped all changes while other files filled the log nodes' disks](large-entry-blocks-a-full-tail.md)
- [`restore --accept-loss --until` dropped the photo whose listed time it was given](last-resort-accepts-listed-time.md)
- [After a fork, a late disk revived deleted versions](late-disk-after-fork.md)
- [After an upgrade during a restore of 0.2.0, late disks erased uploads](late-disk-erases-uploads-after-old-restore.md)
- [A late disk revived a purged key in a recreated bucket](late-disk-revives-purged-key.md)
- [Late disks left acknowledged multipart uploads as `incomplete`](late-disks-leave-multipart-upload-incomplete.md)
- [Data nodes loaded a slow group more than a healthy one](late-heartbeats-multiply-calls.md)
- [A request that had waited for the gateway looked new](late-request-dates.md)
- [A write that was held across the end of an upgrade brought back a deleted key](late-write-across-the-rise-of-the-format.md)
- [An abandoned write undid a change of its own batch](late-write-in-one-batch.md)
- [Restoring an older and then a newer backup destroyed a multipart object](later-backup-drops-salvaged-copies.md)
- [A leader's wrong clock misreported the backup's age](leader-clock-misreports-backup-age.md)
- [`hel-1` and `hel-01` were two zones](leading-zero-after-letter-l-splits-a-zone.md)
- [A learner blocked the replacement of a corrupt index, and stopped uploads](learner-blocks-the-group.md)
- [A learner's clock changed a mirror's lag](learner-clock-misreports-mirror.md)
- [A learner counted toward the majority that rules out a rollback](learner-confirms-a-term.md)
- [A client's edit widened a lifecycle rule to the whole bucket](lifecycle-filter-without-and.md)
- [Lifecycle rules took a member above its memory](lifecycle-rules-exceed-member-memory.md)
- [Limits of the signature protocols](limits-of-signatures.md)
- [A link that queued without loss was not bounded](link-queues-without-loss.md)
- [An undo to a version's listed time removed that version](listed-time-precedes-its-version.md)
- [Slow readers of listings exceeded a gateway's memory](listings-exceed-gateway-memory.md)
- [A flood of ListBuckets or ListMultipartUploads unseated the leader](listings-unseat-the-leader.md)
- [A hung SSD at a start, and an upgrade on full disks](log-directory-and-full-disks.md)
- [A log directory in memory lost acknowledged uploads](log-directory-in-memory.md)
- [The state of a log directory kept a disk's photos offline](log-directory-stops-the-start.md)
- [The log nodes were chosen by the reports of former processes](log-nodes-from-former-reports.md)
- [One lost blob kept its partition from moving](lost-blob-blocks-partition.md)
- [The loss of the log nodes stopped changes for the repair delay](lost-log-nodes-stop-changes.md)
- [`restore --accept-loss` dropped the segments before a lost one](lost-segment-hides-earlier-ones.md)
- [The loss of all SSDs cost ten minutes of changes](lost-ssds-lose-recent-changes.md)
- [A failed sync on a metadata node could lose its error text](lost-sync-error.md)
- [Damage to one member's older write-ahead log made the data nodes delete acknowledged objects](lost-write-ahead-log.md)
- [A lower replica count kept a corrupt copy and deleted the intact ones](lower-replica-count-keeps-corrupt-copy.md)
- [A lower replica count kept a stopped node as the only owner](lower-replica-count-keeps-stopped-owner.md)
- [On full disks the leader filled the tail files by itself](maintenance-fills-the-tail-files.md)
- [A maintenance lasted a year after `clock set`](maintenance-outlasts-clock-set.md)
- [A power loss turned the check of the manifest off](manifest-size-lost-at-power-loss.md)
- [A walk of all manifests failed while the members ran two releases](manifest-walk-fails-in-a-mixed-group.md)
- [A walk of all manifests missed a version that became current](manifest-walk-misses-a-promoted-version.md)
- [A slow fetch of the placement map was repeated without end](map-fetch-repeated-without-end.md)
- [A version that a marker's removal promoted passed the date conditions of a removed one](marker-removal-gives-stale-304.md)
- [Delete markers displaced the versions that a lifecycle rule retains](markers-count-as-retained-versions.md)
- [One unreadable sector in two tail files stopped the cluster](medium-error-in-tail-file.md)
- [`member add` called a data node "too old"](member-add-of-data-node.md)
- [`member add` let lifecycle rules use the clock of the former sole member](member-add-trusts-one-clock.md)
- [The monitoring port named every bucket and access key](metrics-name-buckets-and-keys.md)
- [`check-migration` passed a photo that had become public through a lost tag](migration-check-ignores-lost-tags.md)
- [`check-migration` passed an object that the target's policy published](migration-check-ignores-target-policy.md)
- [`check-migration` took a policy with a condition for a public one](migration-conditional-policy.md)
- [`check-migration` ignored a policy that restricts a public ACL](migration-deny-policy.md)
- [The documented migration dropped user metadata](migration-dropped-metadata.md)
- [A migration dropped legal holds and retentions, and the check passed](migration-drops-locks.md)
- [`check-migration` overlooked a condition on `s3:GetObjectVersion`](migration-get-object-version.md)
- [`check-migration` overlooked a dropped `md5chksum`](migration-ignores-dropped-checksum.md)
- [The check of a migration rejected metadata outside ASCII](migration-metadata-encoding.md)
- [The documented migration kept the old bytes of a multipart object](migration-multipart-overwrite.md)
- [A migration left a private object public](migration-public-acl.md)
- [The return from a migration overwrote the old store's objects](migration-return-rewrites-originals.md)
- [The documented migration omitted keys](migration-skipped-keys.md)
- [`check-migration` hung on a stalled connection](migration-stalled-connection.md)
- [The documented migration copied no object of another storage class](migration-storage-class.md)
- [check-migration trusted both listings](migration-trusted-listings.md)
- [`check-migration` reported public objects beside a conditional Allow](migration-unconditional-allow.md)
- [A migration misses a key that MinIO does not list](migration-unlisted-minio-key.md)
- [MinIO behind a proxy was not recognized](minio-behind-a-proxy.md)
- [`mirror accept` deleted last copies that `held.jsonl` had not listed](mirror-accepts-unlisted-changes.md)
- [A brief change of IgnorePublicAcls left copies public](mirror-brief-acl-setting.md)
- [A corrected clock skipped `--delete-delay`](mirror-clock-step-skips-delay.md)
- [A constant skew lengthened `--delete-delay` at each restart](mirror-constant-skew-drops-downtime.md)
- [After a correction of the mirror's fast clock, the lag read 0 s and `check-erased` passed](mirror-corrected-clock-hides-lag.md)
- [The status overcounted delayed deletes](mirror-delayed-count.md)
- [An object that was made private and then deleted stayed public at a mirror's destination](mirror-delayed-delete-stays-public.md)
- [A delete skipped `--delete-delay`](mirror-delete-delay.md)
- [Deletes stayed pending after both sites had removed the bucket](mirror-delete-in-removed-bucket.md)
- [A restart without a bucket hid its unsent deletes](mirror-dropped-bucket.md)
- [The mirror deleted the last copy of an object that the source had lost](mirror-drops-last-copy.md)
- [A start with the clock at 1970 skipped the log](mirror-epoch-clock-skips-log.md)
- [The mirror skipped an overwrite with an equal MD5 digest](mirror-equal-md5.md)
- [The mirror reported an erasure while a repeated delete still waited](mirror-erasure-after-repeated-delete.md)
- [An expiry at the destination started a full comparison](mirror-expiry-starts-scan.md)
- [The status counted a failed key several times](mirror-failed-count.md)
- [One failed part made the mirror send a whole multipart object again](mirror-failed-part.md)
- [A full destination deadlocked a hold](mirror-full-destination-deadlocks-hold.md)
- [A full destination stalled a hold's comparison until `mirror accept`](mirror-full-destination-stalls-comparison.md)
- [A change to a private ACL in a gap of the log left a hidden grant](mirror-gap-keeps-hidden-acl.md)
- [`mirror accept` deleted an object that was listed only as `replace`](mirror-held-delete.md)
- [Held replacements blocked the held deletes at a full destination](mirror-held-replacements-block-deletes.md)
- [A private photo stayed public at the destination](mirror-hidden-acl.md)
- [A hold of the mirror dropped a change to a private ACL](mirror-hold-drops-acl-change.md)
- [A hold of the mirror listed every private object](mirror-hold-lists-private-objects.md)
- [The mirror uploaded objects that were deleted at a restored destination](mirror-hold-revives-deletes.md)
- [One hung HeadBucket stopped the mirror for 20 s](mirror-hung-lineage-check.md)
- [The mirror inferred what it could have read or recorded](mirror-inferred-state.md)
- [The mirror changed another key's object at MinIO](mirror-key-alias.md)
- [The mirror's report wrote deleted keys into the index](mirror-key-in-report.md)
- [The mirror's lag exceeds 5 s at a slow destination (a limit)](mirror-lag-at-a-slow-destination.md)
- [The lag ignored the objects that a scan had not copied](mirror-lag-during-scan.md)
- [The status hid a write that could still arrive at the destination](mirror-late-write.md)
- [Without its source bucket, the mirror ignored a restore of the destination](mirror-lineage-of-deleted-bucket.md)
- [The mirror could not send long tags](mirror-long-tags.md)
- [The mirror took a maintenance page for a successful write](mirror-maintenance-page.md)
- [MinIO refused the mirror's signature of a header with Unicode whitespace](mirror-minio-inner-whitespace.md)
- [`mirror accept` never ended a hold while a destination bucket was missing](mirror-missing-bucket-prolongs-hold.md)
- [A mirror was healthy without its destination bucket](mirror-missing-bucket.md)
- [Restarts multiplied the rechecks of a mirror](mirror-multiplied-rechecks.md)
- [One restore of the destination began a hold for each bucket](mirror-one-restore-two-holds.md)
- [A salvaged object above 5 GiB could not be mirrored](mirror-oversized-object.md)
- [The mirror's key probe left a version and a marker](mirror-probe-leaves-version.md)
- [The mirror's probes refused long keys and blocked deletes](mirror-probes.md)
- [A proxy's 404 made the mirror drop deletes](mirror-proxy-404.md)
- [After a raised date, the hold for a restored destination revived a deleted object](mirror-raised-date-revives-deletes.md)
- [The retries of a refused bucket saturated the link](mirror-refused-bucket-saturates-link.md)
- [One refused destination bucket stopped the mirror of all buckets](mirror-refused-bucket.md)
- [The delete of a key that a proxy refuses failed for ever](mirror-refused-delete.md)
- [A refused lineage check permitted writes](mirror-refused-lineage-check.md)
- [The mirror ignored a restore of its destination](mirror-restored-destination.md)
- [A change of tags hid an emptied destination](mirror-retagged-sample.md)
- [The lag omitted accepted changes that a full destination refused](mirror-retries-hide-lag.md)
- [A mirror's retry did not always supersede its unanswered write](mirror-retry-number.md)
- [A rollback left a deleted key in the queue](mirror-rollback-keeps-deleted-key.md)
- [A second hold omitted the keys that were still held](mirror-second-hold.md)
- [The correction of a shared fast clock hid the lag](mirror-shared-clock-hides-lag.md)
- [A step of a shared clock skipped `--delete-delay`](mirror-shared-clock-skips-delay.md)
- [Two mirrors shared a name](mirror-shared-name.md)
- [The mirror signed with two clocks](mirror-signs-with-two-clocks.md)
- [The mirror skipped a repeated upload, and the copy expired](mirror-skipped-renewal.md)
- [With a slow clock, the hold for a restored destination revived deleted objects](mirror-slow-clock-revives-deletes.md)
- [On a slow link, the mirror's uploads all timed out together](mirror-slow-link.md)
- [A short step of the source's clock postponed deletes by a day](mirror-source-clock-postpones-deletes.md)
- [A forward step of both clocks shortened `--delete-delay` if the mirror was down](mirror-step-during-downtime.md)
- [One recheck or failed key turned off the check for an emptied destination](mirror-suspended-target-check.md)
- [Single timeouts reduced the mirror to eight transfers](mirror-transfer-limit-collapses.md)
- [The mirror could not sign metadata with Unicode spaces](mirror-unicode-spaces.md)
- [A failed key was missing from the held changes](mirror-unlisted-failed-key.md)
- [After a gap in the log, a deleted key stayed at MinIO](mirror-unlisted-minio-key.md)
- [With a directory of release 0.3.0, a gap left a deleted key at MinIO](mirror-upgrade-lacks-copied-keys.md)
- [A copy that outlasted a restore of the source was not listed](mirror-upload-outlasts-restore.md)
- [Waiting uploads of the mirror overwrote a restored destination](mirror-waiting-upload-precedes-hold.md)
- [A restore ignored `--cluster-id`, and `key import` took a comment for the secret](misread-operator-input.md)
- [A member without Pebble's format marker failed at every start](missing-format-marker-blocks-start.md)
- [The monitoring port kept incomplete requests for ever](monitoring-port-without-timeout.md)
- [CreateMultipartUpload ignored its condition](multipart-creation-condition.md)
- [A multipart upload of a key with a control character failed](multipart-response-invalid-xml.md)
- [`fsck` called needed copies orphans](needed-copies-count-as-orphans.md)
- [Writes that had waited for an election got a needless 503](needless-refusals-across-elections.md)
- [A new leader allowed uploads for a moment although a metadata disk was full](new-leader-ignores-full-disk.md)
- [A leader on a new disk left a gap in the recovery log](new-leader-skips-entries.md)
- [nginx announced keep-alive after an early refusal](nginx-false-keep-alive.md)
- [An upload that its client had abandoned undid later writes behind nginx](nginx-hides-close.md)
- [Writes left nginx's ports in TIME_WAIT](nginx-keeps-time-wait.md)
- [nginx logged usable presigned URLs](nginx-logs-signatures.md)
- [A reload of nginx failed the writes of a stopping gateway](nginx-reload-during-a-stop.md)
- [nginx sent an applied write to a second gateway](nginx-resends-writes.md)
- [nginx sent requests to a gateway that was cut off from its cluster](nginx-selects-isolated-gateway.md)
- [Slow TLS handshakes made nginx answer 502](nginx-slow-handshakes.md)
- [nginx refused a small upload in small chunks](nginx-small-chunks.md)
- [A read through nginx hung on a paused gateway](nginx-waits-for-paused-gateway.md)
- [An abandoned DELETE removed a later PUT behind nginx](nginx-write-without-body.md)
- [A data node named no cause when inodes ran out](no-free-inodes.md)
- [A mirror left a public version of a photo that was made private](noncurrent-copy-stays-public.md)
- [A `Deny` with `NotPrincipal` denied no access key](not-principal-with-the-account.md)
- [`version-id-marker=null` repeated versions](null-version-marker.md)
- [A backup of format 4 was restored although frames were lost](old-backup-hides-lost-frames.md)
- [A backup from before the upgrade was restored over a newer checkpoint](old-backup-overrides-a-newer-checkpoint.md)
- [An old disk erased the last copies](old-disk-erased-last-copies.md)
- [One old disk hid the log's move to a zone of one rack](old-disk-hides-a-move-to-one-rack.md)
- [One old disk of a removed member fenced a healthy group](old-disk-of-removed-member-fences-group.md)
- [Members from before a restore blocked the next one if the data nodes had new ports](old-group-misses-new-ports.md)
- [After a restore from the survivor, the returning majority served deleted objects](old-majority-serves-after-restore.md)
- [An old restore blocked an undo after the upgrade](old-restore-blocks-undo-after-upgrade.md)
- [One host counted as two](one-host-counted-as-two.md)
- [One host's clock made lifecycle rules destroy new objects](one-host-expires-objects.md)
- [A machine whose nodes stated two zones held two copies](one-machine-in-two-zones.md)
- [The status called a machine with two host labels expendable](one-machine-with-two-host-labels.md)
- [Each reader of an operator's file had its own rules](operator-files.md)
- [A running node of an earlier release was shown as dead](outdated-node-is-shown-as-dead.md)
- [An overloaded gateway served clients that had left](overload-serves-departed-clients.md)
- [Overload is not always shed as intended (open)](overload-shedding.md)
- [The event of a backdated copy followed those of later edits](overtaken-copy-reverses-events.md)
- [An overwrite that 0.1.0 acknowledged after the backup was never copied back](overwrite-of-format-1-stays-as-older.md)
- [Overwrites fail on hard disks that have room (open)](overwrites-outrun-compaction.md)
- [An overwritten photo stayed public at a mirror with versioning](overwritten-copy-stays-public.md)
- [The copy back took its own version for a client's write](own-copy-counts-as-changed.md)
- [A paced upload got 503 on a healthy cluster](paced-upload-counts-as-delay.md)
- [Compaction and repair filled disks with padding](padded-copies-fill-disks.md)
- [UploadPart refused the checksum type that minio-go sends](part-checksum-type-refused.md)
- [A part of 0.1.0 replaced an object in a restore](part-of-format-1-replaces-object.md)
- [A paused HAProxy forwarded writes that their clients had abandoned](paused-haproxy-forwards-abandoned-writes.md)
- [A restore lost a `collection off` that had exited with 0](pending-setting-counts-as-acknowledged.md)
- [Pipelined writes of one key got 503](pipelined-writes-refused.md)
- [The destination's policy published a deleted object during `--delete-delay`](policy-publishes-delayed-copy.md)
- [The preview of a restore ignored the end of a stale backup's log](preview-ignores-log-tail.md)
- [A prompt upload of the JavaScript SDK counted as a held attempt](prompt-upload-counts-as-late.md)
- [A GET returned a deleted object after one metadata disk was rolled back](quorum-read-from-unconfirmed-term.md)
- [A destination at its quota lost both names of a renamed photo](quota-loses-renamed-object.md)
- [A raised date misled `undo`, the copy back and `check-erased`](raised-date-misleads-undo-and-salvage.md)
- [A read-only disk never registered](read-only-disk-never-registered.md)
- [With the read-only credential, `object locate` found no intact copy](read-only-locate-finds-no-copy.md)
- [Commands with a read-only credential named another cause](read-only-refusal-names-another-cause.md)
- [A rolling restart that waited for `/readyz` forced a cold start](ready-member-forces-cold-start.md)
- [The surviving zones rebalanced during an outage](rebalancing-during-a-zone-outage.md)
- [The receipt of a dropped copy let a late disk erase an upload](receipt-of-dropped-copy-erases-late-disk.md)
- [An object in a recreated bucket passed the date conditions of a deleted one](recreated-bucket-gives-stale-304.md)
- [A bucket that an earlier restore had recreated got a deleted key back](recreated-bucket-revives-deleted-key.md)
- [A PUT in progress committed under the former key after `reencrypt`](reencrypt-misses-put-in-progress.md)
- [`data-key reencrypt` left an object under the former key](reencrypt-skips-replaced-version.md)
- [After a re-encryption, a second restore made an overwritten version current](reencrypted-copy-returns-twice.md)
- [A re-encrypted version with a future date replaced its overwrite after a restore](reencrypted-future-date-follows-overwrite.md)
- [A restore left the re-encrypted overwrites of a version with a future date](reencrypted-overwrite-stays-as-older.md)
- [A re-encrypted upload returned as two versions](reencrypted-upload-twice.md)
- [A re-encryption changed the bucket and the order of salvaged uploads](reencryption-misleads-salvage.md)
- [A re-encryption truncated the slow download of a live object](reencryption-truncates-slow-download.md)
- [A refusal was reported as a missing leader](refusal-reported-as-missing-leader.md)
- [A refused `init` was missing from the admin log](refused-init-not-logged.md)
- [A refused upload without `Expect: 100-continue` is reset (a limit)](refused-upload-is-reset.md)
- [A restore makes an upload current that release 0.2.0 refused](refused-upload-of-an-old-release.md)
- [Refused uploads used up the ballast's space](refused-uploads-exhaust-the-ballast.md)
- [`member remove` just after another member's crash left no majority](removal-after-crash.md)
- [`member remove` counted a member with a hung disk](removal-counts-stalled-member.md)
- [The removal of a healthy group's leader was sometimes refused](removal-of-leader-refused.md)
- [`member remove` retried until a slow member briefly reported no stall](removal-retries-past-slow-disk.md)
- [A removed re-encryption with a future date hides later uploads in a restore](removed-future-reencryption-hides-uploads.md)
- [A removed node blocked the restore of an old backup for the repair delay](removed-node-blocks-restore-of-old-backup.md)
- [A rename at a destination's quota never converged, and the old name stayed public](rename-at-a-quota-never-converges.md)
- [A renamed disk took its name back](renamed-disk-took-its-name-back.md)
- [After a rename, a full destination had the object under neither name](renamed-object-loses-both-names.md)
- [A draining gateway admits requests and then cancels them](reopened-listener-admits-requests.md)
- [A node repaired blobs into a directory that had just been replaced](repair-into-replaced-directory.md)
- [A repair moved fragments into the other zone](repair-moves-fragments-between-zones.md)
- [Repair delays reads on a capped disk](repair-starves-capped-disks.md)
- [A repair filled every disk, and stopped all uploads](repair-takes-upload-space.md)
- [A completion was ordered at the time of its failed first attempt](repeated-completion-ordered-early.md)
- [A different second completion was confirmed](repeated-completion-unchecked.md)
- [Host names that repeat in each rack defeated the racks](repeated-host-names.md)
- [A policy lost the restriction in a repeated key](repeated-policy-key.md)
- [A repeated restore hung without output](repeated-restore-starves.md)
- [A repeated restore copied no upload back](repeated-restore-strands-uploads.md)
- [Repeated restores dropped versions whose bytes were on the disks](repeated-restores-drop-versions.md)
- [A repeated `undo` took back the writes that the first had skipped](repeated-undo-reverts-skipped-writes.md)
- [A repeated upload of 0.1.0 erased an object's attributes in a restore](repeated-upload-of-format-1-erases-attributes.md)
- [A replaced disk lost its retirement](replaced-disk-lost-its-retirement.md)
- [After the loss of two disks, a restore left acknowledged uploads out](replaced-disks-hide-uploads.md)
- [New SSDs blocked the start of a cleanly stopped cluster](replaced-ssds-block-cold-start.md)
- [A disk that is replaced while the mount points shift waits for the repair delay](replacement-among-shifted-mount-points.md)
- [A PUT that a proxy had held revived a deleted object](request-delayed-by-a-proxy.md)
- [The request log took a client's word for its address](request-log-believes-forwarded-address.md)
- [`member resolve` erased the other members before it had checked the chosen one](resolve-erases-before-verifying.md)
- [`member resolve` named the time of the restart as the index's state](resolve-prints-restart-time.md)
- [A member's restart after the loss of one of two zones stops all service (open)](restart-after-loss-of-zone.md)
- [A metadata node's restart waited for a compaction](restart-waits-for-a-compaction.md)
- [After a power loss, two dead data nodes stopped the cluster](restart-waits-for-two-dead-disks.md)
- [A restart with many unstored entries blocked every read](restart-with-many-unstored-entries-blocks-reads.md)
- [Three forms of `restore` called a re-encrypted version lost](restore-calls-rewritten-version-lost.md)
- [A restore cannot return bytes that have been collected (a limit)](restore-cannot-return-collected-bytes.md)
- [A restore gave a version the bytes of another upload with the same MD5 digest](restore-confuses-equal-md5.md)
- [A restore drill on a removed member fenced the serving group](restore-drill-fences-serving-group.md)
- [A restore dropped an empty multipart object that 0.3.0 had re-encrypted](restore-drops-reencrypted-empty-multipart-object.md)
- [`finish-restore` dropped versions that were rewritten after the backup](restore-drops-rewritten-versions.md)
- [A restore duplicated a re-encrypted upload of 0.1.0](restore-duplicates-reencrypted-upload-of-format-1.md)
- [After the restore of a first backup, check-erased did not ask for the backups](restore-forgets-its-backup.md)
- [`finish-restore` was slow for a key with thousands of uploads](restore-is-slow-for-a-hot-key.md)
- [`finish-restore` failed if the backup was taken while a metadata disk was full](restore-keeps-index-full.md)
- [A restore left the recovery log on one node](restore-leaves-one-log-node.md)
- [`restore --until` listed an object as without bytes that `finish-restore` repaired](restore-lists-repairable-object.md)
- [A restore loses a copy of an object onto itself](restore-loses-copy-onto-itself.md)
- [A restore lost the empty objects that followed the backup](restore-loses-empty-objects.md)
- [The mirror did not notice the restore of another kind of store](restore-of-foreign-destination.md)
- [A restore reported the discarded attempt of an acknowledged PUT as `failed`](restore-reports-acknowledged-put-as-failed.md)
- [A restore changes which of two concurrent uploads is current](restore-swaps-concurrent-uploads.md)
- [A restore trusted only the tail files](restore-trusted-only-the-tail-files.md)
- [`restore --until` returned locked versions without their locks](restore-until-drops-locks.md)
- [`restore --until` called a re-encrypted object lost](restore-until-ignores-reencrypted-blobs.md)
- [`restore --until` undid what clients did while it ran](restore-until-undoes-concurrent-changes.md)
- [A restore waited without end for members that had fenced themselves](restore-waits-for-fenced-members.md)
- [A restore without a write quorum served no read](restore-without-write-quorum-blocks-reads.md)
- [The restore of an unfinished adoption revived a deleted bucket](restored-adoption-revives-deleted-bucket.md)
- [The inventory of a restored bucket never ran](restored-inventory-has-no-destination.md)
- [A restore brought back the pause of background work](restored-pause.md)
- [After a restore, the parts of a deleted object stayed on the disks](restored-upload-outlasts-its-object.md)
- [A key with `--deny-destroy` destroyed tags](restricted-key-destroys-tags.md)
- [A `--deny-destroy` key overwrote objects while versioning was suspended](restricted-key-with-suspended-versioning.md)
- [Two retired nodes that were switched off disabled the outcome `incomplete`](retired-nodes-disable-incomplete.md)
- [An active node was called retired](retired-verdict-for-active-node.md)
- [A retirement left stripes that survived no host failure](retirement-crowds-stripes.md)
- [A retransmitted write undid a later one behind a proxy](retransmitted-write-behind-a-proxy.md)
- [A retransmitted write of a closed socket undid a later one](retransmitted-write.md)
- [A retry with an earlier date did not refuse its first attempt](retry-with-earlier-date.md)
- [A restarted metadata group waited for dead nodes whose addresses were reused](reused-addresses-block-restarted-group.md)
- [A revoked key finished its requests](revoked-key-finishes-requests.md)
- [The rollback check ignored a witness that had been down](rollback-check-ignores-returned-witness.md)
- [`restore --until` dropped an object that was later copied onto itself](rollback-drops-self-copy.md)
- [Log nodes that were rolled back in turn lost the frames](rolled-back-tails-lose-frames.md)
- [A rotation during a checkpoint's upload caused no new checkpoint](rotation-during-a-checkpoint.md)
- [Documents differed from Amazon S3's in values that clients act on](s3-document-values.md)
- [The status was `SAFE` while a metadata node was down](safe-with-learner-down.md)
- [A salvaged upload gets another version ID](salvage-changes-version-ids.md)
- [The limit on buckets kept a restore from ending](salvage-exceeds-bucket-limit.md)
- [A restore changed the ETag, parts and checksum of a multipart object](salvage-joins-multipart-object.md)
- [A restore dropped user metadata whose names begin with salvage-](salvage-metadata-dropped.md)
- [`finish-restore` omits the copies after the backup (open)](salvage-omits-shared-copies.md)
- [A salvaged bucket lacked the `Deny` statements of its source](salvaged-bucket-lacks-deny.md)
- [A re-encrypted multipart upload lost its checksum in a restore](salvaged-reencryption-loses-checksum.md)
- [The scrub never ended a pass on a node that kept receiving uploads](scrub-follows-the-writer.md)
- [The scrub of a small store never ended](scrub-never-ended.md)
- [A test failed with "use of closed network connection" after status 200](sdk-closes-connection.md)
- [An acknowledged copy was placed behind a write that had been abandoned before it](second-abandoned-write-discards-a-copy.md)
- [After two re-encryptions and two restores, an overwritten upload became current](second-reencryption-reorders-uploads.md)
- [A restore to a later time dropped versions that the first restore had copied](second-restore-drops-versions.md)
- [A second restore duplicated a re-encrypted upload of 0.1.0](second-restore-duplicates-reencrypted-upload-of-format-1.md)
- [A second restore duplicated re-encrypted uploads](second-restore-duplicates-reencryption.md)
- [A second restore lost an upload of 0.1.0 that had the content of an older version](second-restore-loses-reverting-upload-of-format-1.md)
- [A member downloaded the whole index again after installing it](second-snapshot-download.md)
- [A refused second start made the running member discard its index](second-start-removes-checkpoints.md)
- [One segment exceeded the reserve of small full disks](segment-exceeds-the-reserve.md)
- [Segments filled small disks for good](segments-fill-small-disks.md)
- [A copy onto itself differed from the manual](self-copy-answers.md)
- [A copy onto itself evaded a key's restrictions](self-copy-evades-restrictions.md)
- [A copy of an old version onto a deleted key named the wrong cause](self-copy-misnames-failed-condition.md)
- [A large copy onto itself outlasts the client's read timeout](self-copy-outlasts-read-timeout.md)
- [A proxy that removed a signed `Expect` header caused 403](signed-expect-header.md)
- [A stale `--meta` entry selected its cluster while the right members were down](silent-entries-select-other-cluster.md)
- [The archive trusted the only date of an earlier release's checkpoint](single-date-expires-a-backup.md)
- [Two tests of slow clients failed on a machine that had carried much loopback traffic](slow-client-tests-depend-on-kernel-cache.md)
- [With one slow clock and one member down, a new backup was 20 hours old](slow-clock-and-stopped-member-misreport-ages.md)
- [A write under a slow clock made `undo` silently skip a key](slow-clock-backdates-history.md)
- [One slow disk failed reads of coded objects](slow-disk-fails-coded-reads.md)
- [One slow host made lifecycle rules delete new uploads](slow-host-expires-new-uploads.md)
- [A leader's slow clock skipped the repair delay](slow-leader-skips-repair-delay.md)
- [A learner with a slow disk was never promoted under steady writes](slow-learner.md)
- [A steady upload got 503 when its own client changed the key](slow-upload-refused.md)
- [With one slow voter, no leader was elected](slow-voter-prevents-election.md)
- [Slow data disks made every write fail](slow-witness-discarded.md)
- [The gate ended a small overload too early](small-overload-ends-too-early.md)
- [A snapshot from a follower that was ahead of the leader stopped the group](snapshot-ahead-of-leader.md)
- [The source of a snapshot can stop uploads](snapshot-source-fills-disk.md)
- [A snapshot's source stopped the uploads](snapshot-source-pins-files.md)
- [The receiver of a snapshot never left a source with a hung disk](snapshot-stays-with-hung-source.md)
- [A write during a sole member's slow period expired at the next forward step](sole-clock-steps-expire-new-object.md)
- [Spaces in `--meta` defeated the failover](spaces-in-the-address-list.md)
- [A sparse ballast file held no space](sparse-ballast.md)
- [`partNumber` and GetObjectAttributes disagreed](sparse-part-numbers.md)
- [A spool on a tmpfs got the gateway killed](spool-in-memory.md)
- [A surviving member's copy lacked acknowledged writes](stale-backup-lacks-log-tail.md)
- [`backup --allow-stale` copied the cluster of a stale `--meta` entry](stale-backup-of-other-cluster.md)
- [A stale disk revived objects of release 0.1.0 that were deleted before the backup](stale-disk-revives-format-1-objects.md)
- [One stale `--meta` entry selected another cluster](stale-meta-entry.md)
- [A stalled spool disk blocks its transfers (a limit)](stalled-spool.md)
- [A leader with half of its CPU time kept its role](starved-leader-keeps-its-role.md)
- [`status` said "start them again" of members that ran with a corrupt index](status-calls-corrupt-members-stopped.md)
- [During a restore, status called unsearched disks safe to switch off](status-gives-up-unsearched-disks.md)
- [The status said that writes work while the former log nodes blocked them](status-ignores-the-former-log-nodes.md)
- [The status omitted a failed upload log](status-omits-failed-upload-log.md)
- [The status announced moves that could not run](status-reports-blocked-moves.md)
- [The status understated the quorum of the log nodes](status-understates-log-quorum.md)
- [A stopped mirror's report covered later deletes after a clock correction](stopped-mirror-covers-later-deletes.md)
- [A stopping gateway accepted new downloads, and then canceled them](stopping-gateway-cuts-new-downloads.md)
- [A stopping gateway dropped a write without an answer](stopping-gateway-drops-write.md)
- [The status counted a member that could never catch up](stuck-member-counts-as-safe.md)
- [The intact members of an undecodable stripe kept one copy](survivors-of-undecodable-stripe.md)
- [The tail file kept a log directory above its size](tail-file-exceeds-log-size.md)
- [A takedown policy at the destination blocked the mirror](takedown-policy-blocks-mirror.md)
- [A third restore duplicated a re-encrypted upload](third-restore-duplicates-reencrypted-upload.md)
- [A TLS alert made an abandoned request look new](tls-alert-hides-delay.md)
- [A torn sector could damage acknowledged records](torn-sector.md)
- [A transfer waited without a timeout for its source's verification](transfer-waits-for-verification.md)
- [The request log cut the source of a copy](truncated-copy-source-in-log.md)
- [A member with a truncated or missing table exited at every start](truncated-table-never-replaced.md)
- [A witness of an unconfirmed term fences the newer disks](unconfirmed-witness-fences-newer-disks.md)
- [A data node's metrics omitted the requests that its transport refused](uncounted-transport-refusals.md)
- [A full undo after `--deletes-only` kept an overwrite with the same MD5](undo-after-deletes-only.md)
- [An `undo` after a restore took back uploads from before its time](undo-after-restore-hides-uploads.md)
- [`undo` missed a removed version below a backdated write](undo-below-backdated-version.md)
- [An undo published an object that its owner had just made private](undo-concurrent-acl-change.md)
- [An undo overrode a client that had just removed the newest version](undo-concurrent-version-removal.md)
- [`undo` kept an overwrite with the same MD5 digest](undo-ignores-equal-md5.md)
- [`undo` did not restore a key whose tags had changed often](undo-keeps-damage-after-retagging.md)
- [`undo` kept later changes of tags and ACLs](undo-keeps-tags.md)
- [An undo misjudged the period that a restore had lost](undo-misjudges-lost-period.md)
- [`undo` silently made an object private, and each rerun added a version](undo-public-acl.md)
- [An undo published an object that was private at its time](undo-publishes-unknown-acl.md)
- [`undo` silently chose the version before a removed one](undo-removed-version.md)
- [`undo` took a delete that was repeated after a restore for a new one](undo-repeated-delete.md)
- [A repeated `undo` added its versions again after a re-encryption](undo-rerun-after-reencryption.md)
- [The rerun of an interrupted `undo` printed a time that did not reverse it](undo-reversal-time.md)
- [After a restore, an undo made a deleted version current](undo-reverts-past-lost-delete.md)
- [A slow clock at a restore let an undo revive a deleted object](undo-slow-clock-at-restore.md)
- [A disk that had erased nothing was "safe to switch off"](unerased-disk-safe-to-switch-off.md)
- [Unknown access key IDs fetched a bucket's whole record](unknown-keys-fetch-bucket.md)
- [SAFE counts damage that nobody has noticed](unnoticed-damage-counts.md)
- [A node that accepted no connection counted as a copy](unreachable-node-counted-as-copy.md)
- [A copy that could not be read counted as lost](unreadable-copy-counted-as-lost.md)
- [An unreadable deletion file prevented the start](unreadable-deletion-file.md)
- [An unreadable page counted as erased](unreadable-page-counted-as-erased.md)
- [One unreadable page kept an upload log out of service](unreadable-page-stops-the-upload-log.md)
- [A data node exited if the first `--meta` name did not resolve](unresolvable-first-meta-entry.md)
- [An archive that could not be restored was reported as current](unrestorable-archive-reported-current.md)
- [A down node that no salvage had searched was called safe to switch off](unsearched-node-safe-to-switch-off.md)
- [A listing could depend on the unstored end of an upload](unstored-end-of-an-upload.md)
- [Retention removed the last intact checkpoint in favour of a damaged one of release 0.3.0](unverified-checkpoint-expires-intact-one.md)
- [A rollback of metadata disks lost acknowledged writes unnoticed](unwitnessed-rollback.md)
- [An acknowledged If-Match PUT stayed behind, also with --keys](update-after-a-return-stays.md)
- [What failed only while an upgraded cluster still had format 4](upgrade-in-progress.md)
- [An upgrade stalled a running archive of the older release](upgrade-stalls-archive.md)
- [An upload that was dropped twice in one restore was salvaged only once](upload-dropped-twice.md)
- [The expiry of a completed upload left its key in the Raft log](upload-expiry-logs-an-erased-key.md)
- [An upload was refused after a change of tags and a PUT](upload-overtaken-by-edit-and-write.md)
- [An internal upload expired while its transfer was running](upload-renewal.md)
- [Uploads fill the small racks, and the cluster stays degraded or unsettled](uploads-fill-unequal-racks.md)
- [`member verify` passed a member whose files it had not read](verification-that-did-not-run.md)
- [`member verify` never ended if all indexes differed](verify-waits-without-majority.md)
- [A user's text became a further field of a Version 2 URL](version-2-field-injection.md)
- [`check-erased` printed a `--versions-gone` time too early](versions-gone-printed-too-early.md)
- [Writes failed while the leader was cut off from the data nodes](witness-behind-partial-partition.md)
- [Writes were acknowledged into an unlinked segment](writes-to-unlinked-segment.md)
- [A sole member's wrong clock at `init` made lifecycle rules early or late](wrong-clock-at-init.md)
- [A wrong clock on the archive's host deleted its history](wrong-clock-empties-archive.md)
- [A wrong cluster ID or a revoked credential looked like an outage](wrong-cluster-id-looks-like-outage.md)
