package undo

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index"
	"photostore/internal/ops/indexread"
)

// testIndex is a real index in memory with the bucket "photos". Each commit takes ten milliseconds.
type testIndex struct {
	*testing.T
	index  *index.Index
	bucket *model.Bucket
	now    time.Time
	// gatewayOffset is the error of the clock that dates the commits before model.Format5.
	gatewayOffset time.Duration
}

func newTestIndex(t *testing.T, format model.Format, versioning model.Versioning) *testIndex {
	opened, err := index.Open(index.Config{Directory: "/index", FS: vfs.NewMem(), CacheBytes: 8 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	x := &testIndex{T: t, index: opened, now: time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)}
	x.commit(indexcmd.Command{Initialize: &indexcmd.Initialize{
		Format: format, PartitionCount: 8, ReplicaCount: 1, Settings: model.NewSettings(time.Minute, time.Minute),
		AccessKey: model.AccessKey{ID: "root", Secret: "secret"},
	}})
	x.createBucket(versioning)
	return x
}

func (x *testIndex) createBucket(versioning model.Versioning) {
	x.commit(indexcmd.Command{CreateBucket: &model.Bucket{Name: "photos", Versioning: versioning}})
	var err error
	x.bucket, err = indexread.FindBucket(x.Context(), x, "photos")
	require.NoError(x, err)
}

func (x *testIndex) QueryAll(
	_ context.Context, queries []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	return x.index.Read(queries)
}

func (x *testIndex) CommitAll(_ context.Context, commands []indexcmd.Command) ([]indexcmd.CommandResult, error) {
	x.now = x.now.Add(10 * time.Millisecond)
	state, clock := x.index.GetState(), x.index.GetClock()
	proposal := model.Proposal{Index: state.Index + 1, Data: codec.Marshal(indexcmd.Batch{
		Version: indexcmd.BatchVersion, Cluster: 1, KnownIndex: state.Index, Commands: commands,
		Time:  x.now.Add(x.gatewayOffset).UnixMilli(),
		Stamp: &indexcmd.Stamp{Time: x.now.UnixMilli(), ResetIndex: clock.GetLastClockReset().Index},
	})}
	encoded, err := x.index.Apply([]model.Proposal{proposal}, model.AppliedPosition{Index: proposal.Index})
	require.NoError(x, err)
	var result indexcmd.BatchResult
	require.NoError(x, codec.Unmarshal(encoded[0], &result))
	require.Nil(x, result.Error)
	return result.Results, nil
}

func (x *testIndex) commit(command indexcmd.Command) indexcmd.CommandResult {
	results, _ := x.CommitAll(x.Context(), []indexcmd.Command{command})
	require.Nil(x, results[0].Error)
	return results[0]
}

func (x *testIndex) Commit(ctx context.Context, command indexcmd.Command) (indexcmd.CommandResult, error) {
	results, _ := x.CommitAll(ctx, []indexcmd.Command{command})
	if results[0].Error != nil {
		return results[0], results[0].Error
	}
	return results[0], nil
}

func (x *testIndex) upgradeFormat() {
	for format := x.index.GetState().Format + 1; format <= model.NewestFormat; format++ {
		x.commit(indexcmd.Command{UpgradeFormat: format})
	}
}

func (x *testIndex) getTarget(key string) indexcmd.ObjectKey {
	return indexcmd.ObjectKey{Bucket: x.bucket.ID, Key: key}
}

// putObject stores an empty object whose digest is unique.
func (x *testIndex) putObject(key string) model.VersionID {
	object := model.Object{Key: key}
	binary.BigEndian.PutUint64(object.MD5[:], uint64(x.index.GetState().Index))
	return x.commit(indexcmd.Command{PutObject: &indexcmd.PutObject{Bucket: x.bucket.ID, Object: object}}).Version
}

func (x *testIndex) deleteObject(key string, version model.VersionID) model.VersionID {
	deletion := &indexcmd.DeleteObject{Target: x.getTarget(key), Version: version}
	return x.commit(indexcmd.Command{DeleteObject: deletion}).Version
}

func (x *testIndex) changeTags(key string) {
	tags := []model.Pair{{Name: "index", Value: fmt.Sprint(x.index.GetState().Index)}}
	update := &indexcmd.UpdateObject{Target: x.getTarget(key), SetTags: true, Tags: tags}
	x.commit(indexcmd.Command{UpdateObject: update})
}

func (x *testIndex) setVersioning(versioning model.Versioning) {
	x.commit(indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{Bucket: x.bucket.ID, Versioning: versioning}})
}

func (x *testIndex) readMemberClocks() {
	uptime := time.Duration(x.index.GetState().Index)
	x.commit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{
		AdvanceClock: &indexcmd.AdvanceClock{Uptime: uptime, WallTime: x.now.UnixMilli()},
	}})
}

// setClockBack corrects a cluster time that is ahead by lead.
func (x *testIndex) setClockBack(lead time.Duration) {
	x.now = x.now.Add(-lead)
	x.readMemberClocks()
	x.commit(indexcmd.Command{SetClock: &indexcmd.SetClock{Time: x.now.UnixMilli()}})
}

func (x *testIndex) dropDestructions() {
	query := indexquery.Query{Changes: &change.Query{Log: change.LogDestructions}}
	result, _, err := indexread.RunQuery(x.Context(), x, query)
	require.NoError(x, err)
	if changes := result.Changes.Changes; len(changes) > 0 {
		trim := &indexcmd.TrimChanges{Log: change.LogDestructions, LastIndex: changes[len(changes)-1].LogIndex}
		x.commit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{TrimChanges: trim}})
	}
}

func (x *testIndex) readVersions(key string) []*model.Object {
	versions, err := indexread.ReadKey(x.Context(), x, x.bucket, key)
	require.NoError(x, err)
	return versions
}

// objectState is what a client sees of a key. It is the zero value if the key has no object.
type objectState struct {
	digest [16]byte
	tags   string
}

func (x *testIndex) readState(key string) (objectState, model.VersionID) {
	versions := x.readVersions(key)
	if len(versions) == 0 || versions[0].IsDeleteMarker {
		return objectState{}, 0
	}
	return objectState{versions[0].MD5, fmt.Sprint(versions[0].Attributes.Tags)}, versions[0].Version
}

// runUndo returns the last label that the command would print for each key.
func (x *testIndex) runUndo(options Options) (map[string]Action, *Report) {
	actions := map[string]Action{}
	options.Bucket, options.OnProgress = "photos", func(*Report) {}
	options.OnKey = func(key string, action Action) { actions[key] = action }
	options.OnUnknownAttributes = func(key string) { actions[key] = "unknown-attributes" }
	report, err := Run(x.Context(), x, options)
	require.NoError(x, err)
	return actions, report
}

func (x *testIndex) applyRandomChange(random *rand.Rand, key string) {
	versions := x.readVersions(key)
	switch choice := random.IntN(10); {
	case choice < 4 && len(versions) > 0:
		x.deleteObject(key, versions[random.IntN(len(versions))].Version)
	case choice == 4 && len(versions) > 0 && !versions[0].IsDeleteMarker:
		x.changeTags(key)
	case choice < 7:
		x.deleteObject(key, model.LatestVersion)
	default:
		x.putObject(key)
	}
}

// With its records, an undo restores each key unless its version was destroyed. Without them, it still reports no
// success unless it has restored every key.
func TestUndoRestoresOrNamesEveryKey(t *testing.T) {
	t.Parallel()
	keys := []string{"a", "b", "c"}
	for seed := range uint64(300) {
		x, random := newTestIndex(t, model.NewestFormat, model.VersioningEnabled), rand.New(rand.NewPCG(seed, 0))
		applyChanges := func(count int) {
			for range count {
				if random.IntN(15) == 0 {
					x.setVersioning(model.VersioningSuspended)
				}
				x.applyRandomChange(random, keys[random.IntN(len(keys))])
			}
			x.setVersioning(model.VersioningEnabled)
		}
		applyChanges(random.IntN(15))
		target, states, versions := x.now, map[string]objectState{}, map[string]model.VersionID{}
		for _, key := range keys {
			states[key], versions[key] = x.readState(key)
		}
		applyChanges(random.IntN(15))
		hasRecords := seed%2 == 0
		if !hasRecords {
			x.dropDestructions()
		}
		actions, report := x.runUndo(Options{Time: target})
		for _, key := range keys {
			state, _ := x.readState(key)
			isDestroyed := versions[key] != 0
			for _, version := range x.readVersions(key) {
				isDestroyed = isDestroyed && version.Version != versions[key]
			}
			isNamed := actions[key] == ActionLost || actions[key] == ActionUnknown
			switch {
			case hasRecords:
				require.Equal(t, isDestroyed, isNamed, "seed %d, key %s", seed, key)
				require.True(t, isDestroyed || state == states[key], "seed %d, key %s", seed, key)
				require.False(t, report.HasUnnamedLosses, "seed %d", seed)
			case state != states[key]:
				hasVanished := len(x.readVersions(key)) == 0
				require.True(t, isNamed || (hasVanished && report.HasUnnamedLosses), "seed %d, key %s", seed, key)
			}
			require.False(t, state != states[key] && report.IsComplete(), "seed %d, key %s", seed, key)
		}
	}
}

func TestUndoNeverReportsSuccessOverDestroyedVersions(t *testing.T) {
	t.Parallel()
	for name, destroy := range map[string]func(x *testIndex, version model.VersionID){
		"by ID": func(x *testIndex, version model.VersionID) { x.deleteObject("photo", version) },
		"below a marker": func(x *testIndex, version model.VersionID) {
			marker := x.deleteObject("photo", model.LatestVersion)
			x.deleteObject("photo", version)
			x.deleteObject("photo", marker)
		},
	} {
		for _, hasOlderVersion := range []bool{false, true} {
			for _, undoesOnlyDeletes := range []bool{false, true} {
				x := newTestIndex(t, model.NewestFormat, model.VersioningEnabled)
				if hasOlderVersion {
					x.putObject("photo")
				}
				version := x.putObject("photo")
				options := Options{Time: x.now, UndoesOnlyDeletes: undoesOnlyDeletes}
				destroy(x, version)
				actions, report := x.runUndo(options)
				require.Equal(t, map[string]Action{"photo": ActionLost}, actions, name)
				require.False(t, report.IsComplete(), name)
				x.dropDestructions()
				_, report = x.runUndo(options)
				require.False(t, report.IsComplete(), "%s, %+v, hasOlderVersion=%t", name, options, hasOlderVersion)
				options.Time = x.now
				_, report = x.runUndo(options)
				require.True(t, report.IsComplete(), name)
			}
		}
	}
}

func TestUndoReportsLossesThatWereNeverRecorded(t *testing.T) {
	t.Parallel()
	requireUnnamedLosses := func(x *testIndex, target time.Time, expected bool) {
		_, report := x.runUndo(Options{Time: target, UndoesOnlyDeletes: true})
		require.Equal(x, expected, report.HasUnnamedLosses)
	}
	t.Run("before versioning", func(t *testing.T) {
		x := newTestIndex(t, model.NewestFormat, model.VersioningOff)
		x.putObject("photo")
		target := x.now
		x.deleteObject("photo", model.LatestVersion)
		deletedAt := x.now
		x.setVersioning(model.VersioningEnabled)
		requireUnnamedLosses(x, target, true)
		requireUnnamedLosses(x, deletedAt, false)
	})
	t.Run("before the upgrade", func(t *testing.T) {
		x := newTestIndex(t, model.Format4, model.VersioningEnabled)
		version := x.putObject("photo")
		target := x.now
		x.deleteObject("photo", version)
		deletedAt := x.now
		x.readMemberClocks()
		x.upgradeFormat()
		requireUnnamedLosses(x, target, true)
		requireUnnamedLosses(x, deletedAt, false)
	})
	t.Run("in a deleted bucket", func(t *testing.T) {
		x := newTestIndex(t, model.NewestFormat, model.VersioningEnabled)
		version := x.putObject("photo")
		target := x.now
		x.deleteObject("photo", version)
		x.commit(indexcmd.Command{DeleteBucket: &x.bucket.ID})
		x.createBucket(model.VersioningEnabled)
		requireUnnamedLosses(x, target, true)
	})
}

func TestUndoIgnoresTheGatewaysClocks(t *testing.T) {
	t.Parallel()
	x := newTestIndex(t, model.NewestFormat, model.VersioningEnabled)
	x.gatewayOffset = 10 * time.Minute
	x.putObject("tagged")
	target := x.now
	expected, _ := x.readState("tagged")
	x.changeTags("tagged")
	x.gatewayOffset = -10 * time.Minute
	x.putObject("tagged")
	x.putObject("new")
	actions, _ := x.runUndo(Options{Time: target})
	require.Equal(t, map[string]Action{"tagged": ActionRevert, "new": ActionHide}, actions)
	state, _ := x.readState("tagged")
	require.Equal(t, expected, state)
}

func TestUndoOrdersTheVersionsAroundAClockResetByTheLog(t *testing.T) {
	t.Parallel()
	for name, format := range map[string]model.Format{"upgrade": model.Format4, "clock set": model.Format5} {
		x := newTestIndex(t, format, model.VersioningEnabled)
		x.now = x.now.Add(time.Hour)
		for _, key := range []string{"kept", "overwritten", "tagged"} {
			x.putObject(key)
		}
		x.changeTags("kept")
		if format == model.Format5 {
			x.setClockBack(time.Hour)
			x.upgradeFormat()
			options := Options{Bucket: "photos", Time: x.now.Add(-time.Minute), UndoesOnlyDeletes: true}
			_, err := Run(t.Context(), x, options)
			require.ErrorContains(t, err, "--ignore-clock")
		} else {
			x.now = x.now.Add(-time.Hour)
			x.readMemberClocks()
			x.upgradeFormat()
		}
		target := x.now
		x.putObject("overwritten")
		x.changeTags("tagged")
		actions, _ := x.runUndo(Options{Time: target})
		require.Equal(t, map[string]Action{"overwritten": ActionRevert, "tagged": ActionUnknown}, actions, name)
	}
}

func TestUndoWorksInABucketThatWasSetUpWhileTheClockWasAhead(t *testing.T) {
	t.Parallel()
	x := newTestIndex(t, model.NewestFormat, model.VersioningOff)
	x.now = x.now.Add(time.Hour)
	x.commit(indexcmd.Command{DeleteBucket: &x.bucket.ID})
	x.createBucket(model.VersioningOff)
	x.setVersioning(model.VersioningEnabled)
	x.setClockBack(time.Hour)
	target := x.now
	x.putObject("photo")
	x.deleteObject("removed", x.putObject("removed"))
	actions, report := x.runUndo(Options{Time: target})
	require.Equal(t, map[string]Action{"photo": ActionHide}, actions)
	require.True(t, report.IsComplete())
}

func TestKeyIsUnknownBetweenInvertedDatesOfFormat4(t *testing.T) {
	t.Parallel()
	x := newTestIndex(t, model.Format4, model.VersioningEnabled)
	target := x.now.Add(time.Minute)
	for _, x.gatewayOffset = range []time.Duration{10 * time.Minute, 0} {
		x.putObject("photo")
	}
	x.now = x.now.Add(time.Hour)
	x.readMemberClocks()
	x.upgradeFormat()
	actions, _ := x.runUndo(Options{Time: target})
	require.Equal(t, map[string]Action{"photo": ActionUnknown}, actions)
}
