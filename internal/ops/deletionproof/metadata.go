package deletionproof

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

func (c *checker) checkMetadata(ctx context.Context) (holders []Holder, err error) {
	status, err := metaclient.CallLeader(ctx, c.index, wire.MethodGetStatus, &rpc.Empty{})
	if err != nil {
		return nil, err
	}
	holders = c.listEventHolders(status.EventDestinations)
	// A backup copies a member's files, so it is free of the deleted keys only if it began after every member's pass.
	var lastPass wire.ErasurePass
	for _, member := range status.MetaNodes {
		pass, err := c.findErasurePass(ctx, member)
		if err != nil {
			holders, pass.EndedAt = append(holders, Holder{KindMetadataNode, member.Name, err.Error()}), math.MaxInt64
		}
		lastPass.EndedAt, lastPass.EndIndex = max(lastPass.EndedAt, pass.EndedAt), max(lastPass.EndIndex, pass.EndIndex)
	}
	for _, directory := range c.BackupDirectories {
		backups, err := c.findBackupBefore(directory, lastPass)
		if err != nil {
			return nil, fmt.Errorf("read the backups in %s: %w", directory, err)
		}
		holders = append(holders, backups...)
	}
	result, _, err := c.index.Query(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return nil, err
	}
	missing, err := c.findMissingBackups(time.Since(time.UnixMilli(result.Settings.LastArchiveAt)))
	holders = append(holders, missing...)
	// A restore records its backup only from release 0.4.0 and model.Format2 on.
	hasBackup := result.Settings.LastBackupAt != 0 || result.Settings.RestoreKind != model.RestoreUnknown
	if hasBackup && len(c.BackupDirectories) == 0 && !c.HasNoBackups {
		holders = append(holders, Holder{
			Kind:   KindBackup,
			Reason: "backups have been taken; give their directories with --backups, or --no-backups if none is left",
		})
	}
	return holders, err
}

// findBackupBefore returns at most one backup that began before the end of pass. Its date may come from a wrong
// clock, and its log index from before a restore, so either is enough to make it a holder.
func (o *Options) findBackupBefore(directory string, pass wire.ErasurePass) ([]Holder, error) {
	const reason = "it is from %s, before every metadata node had erased the keys and attributes"
	path, createdAt, err := o.FindOldestBackupFile(directory)
	if err != nil || path == "" {
		return nil, err
	} else if createdAt.UnixMilli() < pass.EndedAt {
		return []Holder{{KindBackup, filepath.Dir(path), fmt.Sprintf(reason, formatTime(createdAt.UnixMilli()))}}, nil
	}
	path, index, err := o.FindLowestBackupIndex(directory)
	switch {
	case err != nil || path == "" || index >= max(1, pass.EndIndex):
		return nil, err
	case index == 0:
		const undated = "it is unfinished and dated in the future, so its age is unknown"
		return []Holder{{KindBackup, filepath.Dir(path), undated}}, nil
	}
	return []Holder{{KindBackup, filepath.Dir(path), fmt.Sprintf(reason, fmt.Sprint("log entry ", index))}}, nil
}

// findErasurePass returns the first pass after which member was without the keys that were deleted before
// c.removedBefore.
func (c *checker) findErasurePass(
	ctx context.Context, member statusapi.MetaNodeStatus,
) (none wire.ErasurePass, _ error) {
	passes, err := wire.MethodListErasurePasses.Call(ctx, c.index.GetTransport(), member.Address, &rpc.Empty{})
	if err != nil {
		return none, fmt.Errorf("it does not answer: %w", err)
	}
	coversTime := func(pass wire.ErasurePass) bool { return pass.ErasedUntil >= c.removedBefore.UnixMilli() }
	if index := slices.IndexFunc(*passes, coversTime); index >= 0 {
		return (*passes)[index], nil
	}
	const schedule = "the deleted keys and attributes leave it within about two periods of its --erasure-interval"
	if len(*passes) == 0 {
		return none, fmt.Errorf("it has erased nothing yet; %s", schedule)
	}
	return none, fmt.Errorf("it has erased up to %s; %s", formatTime((*passes)[len(*passes)-1].ErasedUntil), schedule)
}
