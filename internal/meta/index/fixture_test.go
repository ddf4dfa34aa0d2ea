package index

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	testCluster        = 7
	testPartitionCount = 8
	testGrace          = 8 * time.Second
	testCacheBytes     = 8 << 20
)

// fixture is an initialized index with one data node, on a file system in memory.
type fixture struct {
	testing.TB
	*Index
	fs     *vfs.MemFS
	random *rand.Rand
	now    time.Time
	// log has every proposal that was applied, and results their results.
	log     []model.Proposal
	results [][]byte

	planner *MaintenancePlanner
	elapsed time.Duration
}

func openTestIndex(t testing.TB, fs vfs.FS) *Index {
	return openConfiguredIndex(t, Config{FS: fs, CacheBytes: testCacheBytes})
}

func openConfiguredIndex(t testing.TB, config Config) *Index {
	config.Directory = "/index"
	index, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	return index
}

func newFixture(t testing.TB, seed uint64) *fixture {
	return newFixtureWithFormat(t, seed, model.NewestFormat)
}

func newFixtureWithFormat(t testing.TB, seed uint64, format model.Format) *fixture {
	fs := vfs.NewCrashableMem()
	f := initializeFixture(t, openTestIndex(t, fs), seed, testPartitionCount, format)
	f.fs = fs
	return f
}

func initializeFixture(t testing.TB, index *Index, seed uint64, partitionCount int, format model.Format) *fixture {
	f := &fixture{
		TB: t, Index: index, random: rand.New(rand.NewPCG(seed, 0)), now: time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC),
	}
	f.planner = NewMaintenancePlanner(f.Index)
	f.requireCommit(indexcmd.Command{Initialize: &indexcmd.Initialize{
		Format:         format,
		PartitionCount: partitionCount, ReplicaCount: 1,
		Settings:  model.Settings{GCGrace: testGrace, UploadExpiry: 365 * 24 * time.Hour, CollectionEnabled: true},
		AccessKey: model.AccessKey{ID: "root", Secret: "secret"},
	}})
	f.requireCommit(indexcmd.Command{
		MapChange: &ring.Change{
			Register: []ring.Registration{{Disk: 1, StartID: 1, Name: "data-1", Address: "data-1:1", Weight: 1}},
		},
	})
	var moves []ring.Move
	for partition := range f.GetMap().Partitions() {
		moves = append(moves, ring.Move{
			Partition: partition.ID, ChangedEpoch: partition.ChangedEpoch, Owners: []ring.Claim{{Node: 1}},
		})
	}
	f.requireCommit(indexcmd.Command{MapChange: &ring.Change{Moves: moves}})
	return f
}

// buildBatch returns a batch without a session from a client that knows the newest state.
func (f *fixture) buildBatch(commands ...indexcmd.Command) indexcmd.Batch {
	state := f.GetState()
	return indexcmd.Batch{
		Version: indexcmd.BatchVersion, Cluster: testCluster, Lineage: state.Lineage, Generation: state.Generation,
		KnownIndex: state.Index, Time: f.now.UnixMilli(), Commands: commands,
		Stamp: new(f.buildStamp(f.now)),
	}
}

func (f *fixture) applyBytes(data []byte) (result indexcmd.BatchResult) {
	proposal := model.Proposal{Index: f.GetPosition().Index + 1, Data: data}
	results, err := f.Apply([]model.Proposal{proposal}, model.AppliedPosition{Index: proposal.Index})
	require.NoError(f, err)
	f.log, f.results = append(f.log, proposal), append(f.results, results[0])
	require.NoError(f, codec.Unmarshal(results[0], &result))
	return result
}

func (f *fixture) applyBatch(batch indexcmd.Batch) indexcmd.BatchResult {
	return f.applyBytes(codec.Marshal(batch))
}

func (f *fixture) commitKnowing(knownIndex model.LogIndex, command indexcmd.Command) indexcmd.CommandResult {
	batch := f.buildBatch(command)
	batch.KnownIndex = knownIndex
	result := f.applyBatch(batch)
	require.Nil(f, result.Error)
	return result.Results[0]
}

func (f *fixture) commit(command indexcmd.Command) indexcmd.CommandResult {
	return f.commitKnowing(f.GetState().Index, command)
}

func (f *fixture) requireCommit(command indexcmd.Command) indexcmd.CommandResult {
	f.Helper()
	result := f.commit(command)
	require.Nil(f, result.Error)
	return result
}

// commitMany commits count commands in large batches.
func (f *fixture) commitMany(count int, buildCommand func(int) indexcmd.Command) {
	const batchSize = 500
	for start := 0; start < count; start += batchSize {
		batch := f.buildBatch()
		for i := start; i < min(count, start+batchSize); i++ {
			batch.Commands = append(batch.Commands, buildCommand(i))
		}
		for _, result := range f.applyBatch(batch).Results {
			if result.Error != nil {
				f.Fatal(result.Error)
			}
		}
	}
}

func getCode(err *model.Error) model.Code {
	if err == nil {
		return ""
	}
	return err.Code
}

func (f *fixture) requireRejection(expected model.Code, command indexcmd.Command) {
	f.Helper()
	require.Equal(f, expected, getCode(f.commit(command).Error))
}

func (f *fixture) query(query indexquery.Query) indexquery.QueryResult {
	results, _, err := f.Read([]indexquery.Query{query})
	require.NoError(f, err)
	return results[0]
}

func (f *fixture) resolveObject(bucket, key string, version model.VersionID) *model.Object {
	return f.query(indexquery.Query{
		Resolve: &indexquery.ResolveQuery{Bucket: bucket, Key: key, Version: version},
	}).Object
}

func (f *fixture) createBucket(bucket model.Bucket) model.BucketID {
	f.requireCommit(indexcmd.Command{CreateBucket: &bucket})
	return f.query(indexquery.Query{
		Resolve: &indexquery.ResolveQuery{Bucket: bucket.Name, IncludeConfig: true},
	}).Bucket.ID
}

func (f *fixture) drawBlob() model.BlobRef {
	var entropy [12]byte
	binary.BigEndian.PutUint32(entropy[:], f.random.Uint32())
	binary.BigEndian.PutUint64(entropy[4:], f.random.Uint64())
	id := model.NewBlobID(f.GetState().Generation, 0, 1, entropy)
	return model.BlobRef{ID: id, Size: 1 + f.random.Uint32N(1000), CRC: f.random.Uint32()}
}

func (f *fixture) buildPlacement() *indexcmd.PlacementProof {
	return &indexcmd.PlacementProof{
		Epoch: f.GetState().Epoch, Acks: []model.Ack{{Node: 1, Incarnation: f.GetMap().GetNode(1).Incarnation}},
	}
}

func (f *fixture) buildPut(bucket model.BucketID, key string) indexcmd.Command {
	blob := f.drawBlob()
	object := model.Object{Key: key, Size: int64(blob.Size), MD5: md5.Sum(blob.ID[:]), Blobs: []model.BlobRef{blob}}
	return indexcmd.Command{
		PutObject: &indexcmd.PutObject{Bucket: bucket, Object: object, Placement: f.buildPlacement()},
	}
}

func buildDelete(bucket model.BucketID, key string, version model.VersionID) indexcmd.Command {
	return indexcmd.Command{
		DeleteObject: &indexcmd.DeleteObject{Target: indexcmd.ObjectKey{Bucket: bucket, Key: key}, Version: version},
	}
}

// advanceTime lets duration pass in the given steps, and commits all maintenance after each.
func (f *fixture) advanceTime(duration, step time.Duration) {
	for end := f.elapsed + duration; f.elapsed < end; {
		f.elapsed, f.now = f.elapsed+step, f.now.Add(step)
		for commands := f.planner.Plan(f.elapsed, f.now); commands != nil; commands = f.planner.Plan(f.elapsed, f.now) {
			for _, result := range f.applyBatch(f.buildBatch(commands...)).Results {
				require.Nil(f, result.Error)
			}
		}
	}
}

// passGracePeriod advances the time until everything that is pending deletion now has been purged.
func (f *fixture) passGracePeriod() { f.advanceTime(testGrace+3*time.Second, time.Second) }

// listBlobs returns the blobs of all partitions.
func (f *fixture) listBlobs() (blobs []model.BlobRef) {
	for partition := range model.PartitionID(testPartitionCount) {
		for from := new(model.BlobID); from != nil; {
			page := f.query(indexquery.Query{
				Partition: &indexquery.PartitionQuery{Partition: partition, From: *from, Limit: 5},
			}).Partition
			blobs, from = append(blobs, page.Blobs...), page.Next
		}
	}
	return blobs
}

func formatKey(number int) string { return fmt.Sprintf("key-%07d", number) }
