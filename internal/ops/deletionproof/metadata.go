package deletionproof

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"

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
	// A backup copies a member's files, so it is free of the deleted keys only if it began after erasedAt.
	var erasedAt int64
	for _, member := range status.MetaNodes {
		endedAt, err := c.findErasureTime(ctx, member)
		if err != nil {
			holders, endedAt = append(holders, Holder{KindMetadataNode, member.Name, err.Error()}), math.MaxInt64
		}
		erasedAt = max(erasedAt, endedAt)
	}
	for _, directory := range c.BackupDirectories {
		path, createdAt, err := c.FindOldestBackupFile(directory)
		if err != nil {
			return nil, fmt.Errorf("read the backups in %s: %w", directory, err)
		}
		if path != "" && createdAt.UnixMilli() < erasedAt {
			holders = append(holders, Holder{KindBackup, filepath.Dir(path), fmt.Sprintf(
				"it is from %s, before every metadata node had erased the keys and attributes",
				formatTime(createdAt.UnixMilli()))})
		}
	}
	result, _, err := c.index.Query(ctx, indexquery.Query{Settings: true})
	// A restore records its backup only from release 0.4.0 and model.Format2 on.
	hasBackup := err == nil &&
		(result.Settings.LastBackupAt != 0 || result.Settings.RestoreKind != model.RestoreUnknown)
	if hasBackup && len(c.BackupDirectories) == 0 && !c.HasNoBackups {
		holders = append(holders, Holder{
			Kind:   KindBackup,
			Reason: "backups have been taken; give their directories with --backups, or --no-backups if none is left",
		})
	}
	return holders, err
}

// findErasureTime returns when member first was without the keys that were deleted before c.removedBefore.
func (c *checker) findErasureTime(ctx context.Context, member statusapi.MetaNodeStatus) (int64, error) {
	passes, err := wire.MethodListErasurePasses.Call(ctx, c.index.GetTransport(), member.Address, &rpc.Empty{})
	if err != nil {
		return 0, fmt.Errorf("it does not answer: %w", err)
	}
	coversTime := func(pass wire.ErasurePass) bool { return pass.ErasedUntil >= c.removedBefore.UnixMilli() }
	if index := slices.IndexFunc(*passes, coversTime); index >= 0 {
		return (*passes)[index].EndedAt, nil
	}
	const schedule = "the deleted keys and attributes leave it within about two periods of its --erasure-interval"
	if len(*passes) == 0 {
		return 0, fmt.Errorf("it has erased nothing yet; %s", schedule)
	}
	return 0, fmt.Errorf("it has erased up to %s; %s", formatTime((*passes)[len(*passes)-1].ErasedUntil), schedule)
}
