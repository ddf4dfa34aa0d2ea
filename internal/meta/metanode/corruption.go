package metanode

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/pebblecheck"
	"photostore/internal/base/pebblelog"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/index"
)

const (
	// leaderProbeTimeout bounds the wait for a leader's probe, and for its list of the members.
	leaderProbeTimeout = 3 * time.Second
	majorityRetryDelay = time.Second
	// discardedName holds the corrupt files until they are removed, so that no start finds half of a database.
	discardedName = ".discarded"
)

// discardCorruptState empties the directory if it is known to hold a corrupt file, and the intact members
// are a majority. Opening that state could end this process too, before a leader has told it to discard it.
// Without such a majority the state stays. The node starts on it, or waits for the majority if it cannot be opened.
func discardCorruptState(ctx context.Context, config *Config) error {
	discardedDirectory := filepath.Join(config.Directory, discardedName)
	if err := os.RemoveAll(discardedDirectory); err != nil {
		return err
	}
	isMarked, filesErr := detectCorruption(config)
	if filesErr != nil {
		if err := waitForIntactMajority(ctx, config, filesErr); err != nil {
			return err
		}
	} else if !isMarked {
		return nil
	} else if err := checkIntactMajority(ctx, config); err != nil {
		config.Logger.Error("a file of this member is corrupt, but the group cannot spare its state", "cause", err)
		return nil
	}
	config.Logger.Warn("discarding the corrupt index and rejoining as a learner")
	if err := os.Mkdir(discardedDirectory, 0o700); err != nil {
		return err
	}
	// A log without an index is an empty node's.
	for _, name := range []string{"index", "raft"} {
		err := os.Rename(filepath.Join(config.Directory, name), filepath.Join(discardedDirectory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.RemoveAll(discardedDirectory)
}

// detectCorruption checks the databases' files, and removes the markers that the previous process has left.
func detectCorruption(config *Config) (isMarked bool, filesErr error) {
	names, _ := fs.Glob(os.DirFS(config.Directory), "index/database-*") // The pattern is valid.
	for _, name := range append(names, "index", "raft/log") {
		err := os.Remove(filepath.Join(config.Directory, name, pebblelog.CorruptionMarkerName))
		isMarked = isMarked || err == nil
	}
	// Opening the databases reports every other error.
	err := errors.Join(
		index.CheckFiles(vfs.Default, filepath.Join(config.Directory, "index")),
		pebblecheck.CheckFiles(vfs.Default, filepath.Join(config.Directory, "raft", "log")),
	)
	if pebble.IsCorruptionError(err) {
		config.Logger.Error("this member's index is corrupt", "error", err)
		return isMarked, err
	}
	return isMarked, nil
}

// waitForIntactMajority has no timeout, because neither an election nor the start of the other members has one.
// It returns filesErr if ctx ends first.
func waitForIntactMajority(ctx context.Context, config *Config, filesErr error) error {
	for {
		// The node answers probes only during a check, so one that has waited for a leader is repeated at once.
		retryAt := time.Now().Add(majorityRetryDelay)
		err := checkIntactMajority(ctx, config)
		if err == nil {
			return nil
		}
		config.Logger.Error("waiting for a majority of intact members; restore the index if there will be none",
			"error", filesErr, "cause", err)
		if wait.Sleep(ctx, time.Until(retryAt)) != nil {
			return filesErr
		}
	}
}

// checkIntactMajority returns nil if a leader lists this node as a member, and a majority of the voters as intact.
func checkIntactMajority(ctx context.Context, config *Config) error {
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	leaderAddress, err := awaitLeaderProbe(ctx, config)
	if err != nil {
		return err
	}
	client := rpc.NewClient(config.Credentials)
	defer client.Close()
	members, err := wire.MethodListMembers.Call(ctx, client, leaderAddress, &rpc.Empty{})
	if err != nil {
		return err
	}
	voterCount, intactCount, isMember := 0, 0, false
	for _, member := range *members {
		isOwn := member.Name == config.Name && member.Address == config.AdvertiseAddress
		if isMember = isMember || isOwn; member.IsLearner {
			continue
		}
		if voterCount++; !isOwn && member.IsReachable && member.DescribeProblem() == "" {
			intactCount++
		}
	}
	if !isMember || intactCount <= voterCount/2 {
		return fmt.Errorf("%d of %d voters are intact, and this node is a member: %t",
			intactCount, voterCount, isMember)
	}
	return nil
}

// awaitLeaderProbe returns the address of the first leader that probes this node, whose own member list is unread.
func awaitLeaderProbe(ctx context.Context, config *Config) (string, error) {
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return "", err
	}
	defer listener.Close()
	server, leaderAddresses := rpc.NewServer(config.Credentials, config.Logger), make(chan string, 1)
	defer server.Close()
	wire.MethodRaftProbe.Handle(server, func(_ context.Context, report *wire.MemberReport) (*wire.MemberReport, error) {
		if report.IsLeader {
			select {
			case leaderAddresses <- report.Address:
			default:
			}
		}
		return nil, model.Errorf(model.CodeUnavailable, "metadata node %s %s", config.Name, wire.CorruptIndexReason)
	})
	go func() { _ = server.Serve(listener) }() // After a failure, no probe arrives.
	select {
	case address := <-leaderAddresses:
		return address, nil
	case <-ctx.Done():
		return "", fmt.Errorf("no leader has contacted this node: %w", ctx.Err())
	}
}
