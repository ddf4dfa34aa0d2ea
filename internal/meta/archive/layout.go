package archive

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/checkpoint"
)

const (
	formatVersion = 1

	archiveRecordName = "archive.json"
	chainRecordName   = "chain.json"
	// backupManifestName is the file by which package checkpoint marks a complete backup.
	backupManifestName = "backup.json"
	chainPrefix        = "chain-"
	checkpointPrefix   = "checkpoint-"
	segmentPrefix      = "log-"
	// partialName holds a checkpoint that is being written, and removedName a directory that is being deleted.
	partialName = "partial"
	removedName = "removed"

	// The files hold access keys and data keys, unless they are encrypted.
	directoryMode = 0o700
	fileMode      = 0o600
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

var errOtherVersion = errors.New("format version")

// archiveRecord names the newest chain, so that its absence is noticed.
type archiveRecord struct {
	Cluster     model.ClusterID `json:"cluster,string"`
	NewestChain uint64          `json:"newest_chain"`
}

// chainRecord commits a chain's log: the entries up to End are durable, and later bytes are ignored.
type chainRecord struct {
	StartedAt time.Time `json:"started_at"`
	// UpdatedAt is when End was stored.
	UpdatedAt time.Time      `json:"updated_at"`
	Group     uint64         `json:"group,string"`
	EndTerm   uint64         `json:"end_term,string"`
	EndIndex  model.LogIndex `json:"end_index"`
	// PublicKey is the text of the key to which the whole chain is encrypted, or empty.
	PublicKey string `json:"public_key,omitempty"`
	// LaterGroups have continued the log through exact restores, oldest first. The frames name only Group.
	LaterGroups []uint64 `json:"later_groups,omitempty"`
}

func (r *chainRecord) hasGroup(group uint64) bool {
	return group == r.Group || slices.Contains(r.LaterGroups, group)
}

// getReadPosition returns the end as the newest group names it.
func (r *chainRecord) getReadPosition() model.Witness {
	position := r.getEnd()
	if count := len(r.LaterGroups); count > 0 {
		position.Group = r.LaterGroups[count-1]
	}
	return position
}

func (r *chainRecord) getEnd() model.Witness {
	return model.Witness{Group: r.Group, Term: r.EndTerm, Index: r.EndIndex}
}

// storedRecord is the content of a JSON file.
type storedRecord struct {
	Version int             `json:"version"`
	Record  json.RawMessage `json:"record"`
	CRC32C  uint32          `json:"crc32c"`
}

func writeRecord(path string, record any) error {
	encoded, err := json.Marshal(record)
	if err == nil {
		encoded, err = json.Marshal(storedRecord{formatVersion, encoded, crc32.Checksum(encoded, castagnoliTable)})
	}
	if err != nil {
		return err
	}
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, encoded, fileMode, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return fsync.SyncDirectory(vfs.Default, directory)
}

func readRecord(path string, record any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("the archive is incomplete: %w", err)
	}
	var stored storedRecord
	switch err := json.Unmarshal(encoded, &stored); {
	case err != nil:
		return fmt.Errorf("%s is damaged: %w", path, err)
	case stored.Version > formatVersion:
		return fmt.Errorf("%s has %w %d, expected %d", path, errOtherVersion, stored.Version, formatVersion)
	case stored.Version != formatVersion || crc32.Checksum(stored.Record, castagnoliTable) != stored.CRC32C:
		return fmt.Errorf("%s is damaged: its checksum does not match", path)
	}
	return json.Unmarshal(stored.Record, record)
}

// chain describes the files of one chain. The lists are in log order.
type chain struct {
	chainRecord
	// recordDamage, unless nil, is why the end of the log is unknown. chainRecord is then a lower bound.
	recordDamage error
	directory    string
	checkpoints  []storedCheckpoint
	// damagedCheckpoints have an unreadable manifest. An earlier checkpoint and the log replace them.
	damagedCheckpoints []damagedCheckpoint
	// segmentStarts has the log index of the first entry of each segment.
	segmentStarts []uint64
}

type storedCheckpoint struct {
	directory string
	index     uint64
	// createdAt precedes the checkpoint, which has every write that was acknowledged by then.
	createdAt time.Time
	// hostTime is the archive's own clock at createdAt. Before release 0.6.0 it is zero, and that clock is createdAt.
	hostTime time.Time
}

func newStoredCheckpoint(directory string, index uint64, manifest *checkpoint.Backup) storedCheckpoint {
	return storedCheckpoint{directory, index, manifest.CreatedAt, manifest.HostTime}
}

type damagedCheckpoint struct {
	directory string
	index     uint64
	err       error
}

// getDamage returns nil if the record and the manifest of every checkpoint are readable.
func (c *chain) getDamage() error {
	err := c.recordDamage
	for _, damaged := range c.damagedCheckpoints {
		err = errors.Join(err, damaged.err)
	}
	return err
}

func joinNumberedPath(directory, prefix string, number uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%s%012d", prefix, number))
}

func parseNumberedName(name, prefix string) (number uint64, isNumbered bool) {
	digits, hasPrefix := strings.CutPrefix(name, prefix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, hasPrefix && err == nil
}

// listNumbers is the inverse of joinNumberedPath. The numbers are in ascending order.
func listNumbers(directory, prefix string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if number, isNumbered := parseNumberedName(entry.Name(), prefix); isNumbered {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func loadChain(archiveDirectory string, number uint64) *chain {
	loaded := &chain{directory: joinNumberedPath(archiveDirectory, chainPrefix, number)}
	recordErr := readRecord(filepath.Join(loaded.directory, chainRecordName), &loaded.chainRecord)
	indexes, checkpointsErr := listNumbers(loaded.directory, checkpointPrefix)
	for _, index := range indexes {
		directory := joinNumberedPath(loaded.directory, checkpointPrefix, index)
		manifest, err := readManifest(directory)
		if err != nil {
			loaded.damagedCheckpoints = append(loaded.damagedCheckpoints, damagedCheckpoint{directory, index, err})
			continue
		}
		loaded.checkpoints = append(loaded.checkpoints, newStoredCheckpoint(directory, index, &manifest))
	}
	starts, segmentsErr := listNumbers(loaded.directory, segmentPrefix)
	loaded.segmentStarts, loaded.recordDamage = starts, cmp.Or(recordErr, checkpointsErr, segmentsErr)
	return loaded
}

// loadChains returns all chains, oldest first. Without the archive's record a later chain may be missing,
// which counts as damage to the record of the last one.
func loadChains(archiveDirectory string) (chains []*chain, err error) {
	var record archiveRecord
	recordErr := readRecord(filepath.Join(archiveDirectory, archiveRecordName), &record)
	numbers, err := listNumbers(archiveDirectory, chainPrefix)
	if recordErr == nil {
		// A crash can leave a chain that the record does not name yet.
		numbers = append(slices.DeleteFunc(numbers, func(n uint64) bool { return n >= record.NewestChain }),
			record.NewestChain)
	}
	if err != nil || len(numbers) == 0 || errors.Is(recordErr, errOtherVersion) {
		return nil, cmp.Or(recordErr, err)
	}
	for number := numbers[0]; number <= numbers[len(numbers)-1]; number++ {
		loaded := loadChain(archiveDirectory, number)
		if loaded.recordDamage != nil {
			end, storedAt := loaded.findLogEnd()
			loaded.chainRecord = chainRecord{
				StartedAt: time.Now(), UpdatedAt: storedAt, Group: end.Group, EndTerm: end.Term, EndIndex: end.Index,
			}
		}
		// The record may also be from before `clock set` moved the cluster time back.
		for _, stored := range loaded.checkpoints {
			if stored.createdAt.Before(loaded.StartedAt) {
				loaded.StartedAt = stored.createdAt
			}
		}
		chains = append(chains, loaded)
	}
	newest := chains[len(chains)-1]
	newest.recordDamage = errors.Join(newest.recordDamage, recordErr)
	return chains, nil
}

func readManifest(backupDirectory string) (manifest checkpoint.Backup, err error) {
	encoded, err := os.ReadFile(filepath.Join(backupDirectory, backupManifestName))
	if err == nil {
		err = json.Unmarshal(encoded, &manifest)
	}
	if err != nil {
		return checkpoint.Backup{}, fmt.Errorf("%s is damaged: %w", backupDirectory, err)
	}
	return manifest, nil
}

// isArchive tells an archive, even an incomplete one, from a single backup.
func isArchive(directory string) bool {
	numbers, _ := listNumbers(directory, chainPrefix) // Reading the backup reports the error.
	_, err := os.Stat(filepath.Join(directory, archiveRecordName))
	return err == nil || len(numbers) > 0
}
