package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
)

const testCacheBytes = 8 << 20

func getTestTime(milliseconds int) time.Time {
	return time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC).Add(time.Duration(milliseconds) * time.Millisecond)
}

// fixture applies a log to an index and archives it. Each second has one frame of two entries: a new
// bucket at 500 ms, and the leader's clock at 900 ms. A segment spans three seconds.
type fixture struct {
	mayEndEarly bool
	t           *testing.T
	directory   string
	index       *index.Index
	writer      *logWriter
	end         model.Witness
	second      int
	// clientClockError is added to the time of the next buckets.
	clientClockError int
	// leaderClockError is added to the next readings of the leader's clock, and followerClockError to the frames.
	leaderClockError, followerClockError int
	checksums                            map[model.LogIndex]uint64
}

func newFixture(t *testing.T, term uint64) *fixture {
	f := &fixture{
		t: t, directory: t.TempDir(), end: model.Witness{Group: 5, Term: term}, checksums: map[model.LogIndex]uint64{},
	}
	var err error
	f.index, err = index.Open(index.Config{Directory: t.TempDir(), CacheBytes: testCacheBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.index.Close()) })
	f.applyCommand(0, indexcmd.Command{Initialize: &indexcmd.Initialize{
		Format: model.Format4, PartitionCount: 1, ReplicaCount: 1,
		AccessKey: model.AccessKey{ID: "a", Secret: "b"},
		Settings:  model.Settings{RepairDelay: time.Minute, GCGrace: time.Minute},
	}})
	f.startChain(1)
	f.addCheckpoint()
	return f
}

func (f *fixture) startChain(number uint64) {
	created, err := createChain(f.directory, archiveRecord{1, number}, f.end, nil, getTestTime(1000*f.second))
	require.NoError(f.t, err)
	f.writer = &logWriter{chainRecord: created.chainRecord, directory: created.directory}
	f.t.Cleanup(f.writer.closeSegment)
}

func (f *fixture) applyCommand(milliseconds int, command indexcmd.Command) model.LogEntry {
	f.end.Index++
	data := codec.Marshal(indexcmd.Batch{
		Version: 1, Cluster: 1, Time: getTestTime(milliseconds).UnixMilli(), Commands: []indexcmd.Command{command},
	})
	position := replica.Record{Group: f.end.Group, Applied: f.end.GetEntryID()}.EncodePosition()
	results, err := f.index.Apply([]model.Proposal{{Index: f.end.Index, Data: data}}, position)
	require.NoError(f.t, err)
	var result indexcmd.BatchResult
	require.NoError(f.t, codec.Unmarshal(results[0], &result))
	require.Equal(f.t, []indexcmd.CommandResult{{}}, result.Results)
	f.checksums[f.end.Index], err = f.index.PrepareChecksum()(f.t.Context())
	require.NoError(f.t, err)
	return model.LogEntry{ID: f.end.GetEntryID(), Proposal: data}
}

func (f *fixture) runSeconds(count int) {
	for range count {
		start := 1000 * f.second
		f.second++
		clock := &indexcmd.AdvanceClock{
			Uptime:   time.Duration(f.second) * time.Second,
			WallTime: getTestTime(start + 900 + f.leaderClockError).UnixMilli(),
		}
		bucket := &model.Bucket{Name: fmt.Sprint("bucket-", f.second)}
		entries := []model.LogEntry{
			f.applyCommand(start+500+f.clientClockError, indexcmd.Command{CreateBucket: bucket}),
			f.applyCommand(start+900+f.leaderClockError,
				indexcmd.Command{Maintenance: &indexcmd.Maintenance{AdvanceClock: clock}}),
		}
		if f.writer != nil {
			page := changelog.Page{Entries: entries, End: f.end}
			receivedAt := getTestTime(start + 1000 + f.followerClockError)
			require.NoError(f.t, f.writer.appendPage(page, receivedAt, 3*time.Second))
		}
	}
}

func (f *fixture) addCheckpoint() {
	directory := joinNumberedPath(f.writer.directory, checkpointPrefix, uint64(f.end.Index))
	position, err := f.index.Checkpoint(filepath.Join(directory, "index"))
	require.NoError(f.t, err)
	manifest := checkpoint.Backup{
		Version: 1, CreatedAt: getTestTime(1000 * f.second), HostTime: getTestTime(1000 * f.second),
		Index: position.Index, Record: position.Record,
	}
	paths, err := filepath.Glob(filepath.Join(directory, "index", "*"))
	require.NoError(f.t, err)
	for _, path := range paths {
		content := readFile(f.t, path)
		manifest.Files = append(manifest.Files, checkpoint.BackupFile{
			CheckpointFile: wire.CheckpointFile{Name: filepath.Base(path), Size: int64(len(content))},
			CRC64NVME:      crc64nvme.Checksum(content),
		})
	}
	encoded, err := json.Marshal(manifest)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(filepath.Join(directory, backupManifestName), encoded, fileMode))
	require.NoError(f.t, writeChecksums(f.t.Context(), directory))
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// restoreIndex returns the restored log index, and requires the rows that the original had there.
func (f *fixture) restoreIndex(directory string, until time.Time) (restored model.LogIndex, err error) {
	source := Source{
		MayEndEarly: f.mayEndEarly,
		Directory:   directory, Until: until, OnProgress: func(_, _ uint64) {}, OnEarlyEnd: func(time.Time) {},
	}
	config := index.Config{Directory: f.t.TempDir(), CacheBytes: testCacheBytes}
	err = source.UseIndex(f.t.Context(), config, func(rebuilt *index.Index) error {
		restored = rebuilt.GetPosition().Index
		checksum, err := rebuilt.PrepareChecksum()(f.t.Context())
		require.Equal(f.t, f.checksums[restored], checksum)
		return err
	})
	return restored, err
}

func (f *fixture) requireRestoredIndex(expected model.LogIndex, until time.Time) {
	f.t.Helper()
	restored, err := f.restoreIndex(f.directory, until)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, restored)
}

func (f *fixture) requireRefusal(expected string, until time.Time) {
	f.t.Helper()
	_, err := f.restoreIndex(f.directory, until)
	require.ErrorContains(f.t, err, expected)
}

func TestReplayEndsAtTheGivenTime(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(4)
	f.addCheckpoint()
	f.clientClockError = 3_600_000
	f.runSeconds(1)
	f.clientClockError = 0
	f.runSeconds(3)
	f.requireRestoredIndex(17, time.Time{})
	for milliseconds, expected := range map[int]model.LogIndex{
		0: 1, 500: 1, 501: 2, 3950: 9, 4000: 9, 6400: 13, 6600: 14, 60_000: 17,
	} {
		f.requireRestoredIndex(expected, getTestTime(milliseconds))
	}
	f.requireRefusal("does not hold the state", getTestTime(-1))
}

func TestDamagedForkedOrIncompleteArchiveIsRefusedByName(t *testing.T) {
	f, fork := newFixture(t, 7), newFixture(t, 8)
	f.runSeconds(9)
	fork.runSeconds(9)
	const first, middle, last = "chain-000000000001/log-000000000002",
		"chain-000000000001/log-000000000008", "chain-000000000001/log-000000000014"
	const firstCheckpoint = "chain-000000000001/checkpoint-000000000001"
	flipByte := func(path, _ string) error {
		content := readFile(t, path)
		content[len(content)/2] ^= 1
		return os.WriteFile(path, content, fileMode)
	}
	keepOneFrame := func(path, _ string) error {
		content, err := readFrame(bytes.NewReader(readFile(t, path)))
		require.NoError(t, err)
		return os.WriteFile(path, encodeFrame(content), fileMode)
	}
	removePath := func(path, _ string) error { return os.RemoveAll(path) }
	takeFromFork := func(path, name string) error {
		require.NoError(t, os.RemoveAll(path))
		return os.Rename(filepath.Join(fork.directory, name), path)
	}
	for _, test := range []struct {
		name     string
		damage   func(path, name string) error
		expected string
	}{
		{middle, flipByte, middle + " is damaged.*--until 2026-03-01T12:00:03Z"},
		{"chain-000000000001/chain.json", flipByte, "chain.json is damaged"},
		{"archive.json", flipByte, "archive.json is damaged"},
		{middle, keepOneFrame, "incomplete.*" + middle},
		{last, keepOneFrame, "incomplete.*" + last},
		{first, removePath, "incomplete.*" + first},
		{middle, removePath, "incomplete.*" + middle},
		{last, removePath, "incomplete.*" + last},
		{firstCheckpoint, removePath, "incomplete.*chain-000000000001 has no checkpoint"},
		{firstCheckpoint + "/index", removePath, firstCheckpoint},
		{"chain-000000000001", removePath, "incomplete.*chain-000000000001"},
		{"archive.json", removePath, "incomplete.*archive.json"},
		{middle, takeFromFork, "forked.*" + middle},
		{firstCheckpoint, takeFromFork, "forked.*" + firstCheckpoint},
	} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(f.directory)))
		require.NoError(t, test.damage(filepath.Join(directory, test.name), test.name))
		_, err := f.restoreIndex(directory, time.Time{})
		require.Error(t, err, test.expected)
		require.Regexp(t, test.expected, err.Error())
	}
}

func TestBytesThatACrashLeftAfterTheCommittedEndAreIgnored(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(1)
	_, err := f.writer.segment.WriteString("a torn frame")
	require.NoError(t, err)
	f.requireRestoredIndex(3, time.Time{})
	f.writer = &logWriter{chainRecord: f.writer.chainRecord, directory: f.writer.directory}
	defer f.writer.closeSegment()
	f.runSeconds(1)
	f.requireRestoredIndex(5, time.Time{})
}

func TestTimeBetweenTwoChainsIsRefused(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(2)
	f.writer = nil
	f.runSeconds(2)
	f.startChain(2)
	f.runSeconds(1)
	f.requireRefusal("has no checkpoint", time.Time{})
	f.addCheckpoint()
	f.requireRestoredIndex(11, time.Time{})
	f.requireRestoredIndex(5, getTestTime(2000))
	f.requireRefusal("does not hold the state", getTestTime(3000))
	f.requireRefusal("does not hold the state", getTestTime(4600))
}

func TestDamagedChainDoesNotPreventRestoringALaterOne(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(2)
	require.NoError(t, os.Truncate(filepath.Join(f.writer.directory, chainRecordName), 10))
	f.startChain(2)
	f.addCheckpoint()
	f.runSeconds(2)
	f.requireRestoredIndex(9, time.Time{})
	f.requireRestoredIndex(7, getTestTime(3000))
	f.requireRefusal("chain-000000000001/chain.json is damaged", getTestTime(1000))
	var pageCount int
	require.NoError(t, ReadLogAfter(f.directory, nil, model.Witness{Group: 5, Term: 7, Index: 5},
		func(changelog.Page) error {
			pageCount++
			return nil
		}))
	require.Equal(t, 2, pageCount)

	require.NoError(t, os.Truncate(filepath.Join(f.writer.directory, chainRecordName), 10))
	f.requireRefusal("chain-000000000002/chain.json is damaged", time.Time{})
}

func TestUntilRestoresTheIntactLogBesideADamagedRecord(t *testing.T) {
	for name, lastSecond := range map[string]int{"archive.json": 9, "chain-000000000001/chain.json": 8} {
		f := newFixture(t, 7)
		f.runSeconds(10)
		require.NoError(t, os.Truncate(filepath.Join(f.directory, name), 10))
		until := getTestTime(1000 * lastSecond)
		f.requireRefusal("--until "+formatTime(until)+" avoids it", time.Time{})
		f.requireRefusal(name+" is damaged", getTestTime(60_000))
		f.requireRestoredIndex(model.LogIndex(1+2*lastSecond), until)
	}
}

func TestRetentionKeepsWhatTheCutoffNeeds(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(1)
	f.startChain(2)
	for range 3 {
		f.runSeconds(4)
		f.addCheckpoint()
	}
	require.NoError(t, removeExpiredFiles(f.directory, getTestCutoff(4000)))
	f.requireRestoredIndex(1, getTestTime(0))

	require.NoError(t, removeExpiredFiles(f.directory, getTestCutoff(10_000)))
	f.requireRestoredIndex(21, getTestTime(10_000))
	paths, err := filepath.Glob(filepath.Join(f.directory, "*", "*-*"))
	require.NoError(t, err)
	for index := range paths {
		paths[index] = filepath.Base(paths[index])
	}
	require.Equal(t,
		[]string{"checkpoint-000000000019", "checkpoint-000000000027", "log-000000000016", "log-000000000022"}, paths)
}

func (f *fixture) truncateManifest(checkpointIndex uint64) (checkpointDirectory string) {
	checkpointDirectory = joinNumberedPath(f.writer.directory, checkpointPrefix, checkpointIndex)
	require.NoError(f.t, os.Truncate(filepath.Join(checkpointDirectory, backupManifestName), 10))
	return checkpointDirectory
}

func TestRestoreSkipsACheckpointWithADamagedManifest(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(2)
	f.addCheckpoint()
	f.runSeconds(2)
	f.truncateManifest(5)
	f.requireRestoredIndex(9, time.Time{})
	f.requireRefusal(f.truncateManifest(1)+" is damaged", time.Time{})
}

func TestRetentionRemovesDamagedFilesWhenTheyExpire(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(1)
	damagedChain := f.writer.directory
	require.NoError(t, os.Truncate(filepath.Join(damagedChain, chainRecordName), 10))
	f.startChain(2)
	f.addCheckpoint()
	damagedCheckpoint := f.truncateManifest(3)
	f.runSeconds(4)
	f.addCheckpoint()

	err := removeExpiredFiles(f.directory, getTestCutoff(4000))
	for _, directory := range []string{damagedChain, damagedCheckpoint} {
		assert.ErrorContains(t, err, directory)
		require.DirExists(t, directory)
	}
	require.NoError(t, removeExpiredFiles(f.directory, getTestCutoff(5000)))
	require.NoDirExists(t, damagedChain)
	require.NoDirExists(t, damagedCheckpoint)
	f.requireRestoredIndex(11, time.Time{})
}

func TestSegmentIsAsOldAsItsFirstFrame(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(5)
	f.addCheckpoint()
	require.NoError(t, removeExpiredFiles(f.directory, getTestCutoff(5000)))
	abandoned, err := renameio.TempFile(f.writer.directory, filepath.Join(f.writer.directory, chainRecordName))
	require.NoError(t, err)
	_, err = abandoned.WriteString("a record that a crash left")
	require.NoError(t, errors.Join(err, abandoned.Close(), os.Chtimes(abandoned.Name(), time.Time{}, getTestTime(0))))

	path, copiedAt, err := FindOldestFile(f.directory)
	require.NoError(t, err)
	require.Equal(t, "log-000000000008", filepath.Base(path))
	require.Equal(t, getTestTime(4000), copiedAt.UTC())
}

func TestFrameOpensOnlyWithItsRecoveryKey(t *testing.T) {
	var recoveryKeys [2]*RecoveryKey
	var publicKey *PublicKey
	for index := range recoveryKeys {
		recoveryText, publicText, err := GenerateKeys()
		require.NoError(t, err)
		recoveryKeys[index], err = ParseRecoveryKey(recoveryText)
		require.NoError(t, err)
		publicKey, err = ParsePublicKey(publicText)
		require.NoError(t, err)
	}
	stored, err := encryptBytes([]byte("entries"), publicKey)
	require.NoError(t, err)
	_, err = decryptBytes(stored, recoveryKeys[0])
	require.ErrorContains(t, err, "another recovery key")
	content, err := decryptBytes(stored, recoveryKeys[1])
	require.NoError(t, err)
	require.Equal(t, "entries", string(content))
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(frame{Entries: codec.Marshal([]model.LogEntry{{Proposal: []byte("proposal")}})}))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if content, err := readFrame(bytes.NewReader(stored)); err == nil {
			reread, err := readFrame(bytes.NewReader(encodeFrame(content)))
			require.NoError(t, err)
			require.Equal(t, content, reread)
		}
	})
}
