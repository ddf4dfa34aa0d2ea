package archive

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/checkpoint"
)

// The preview of a restore uses this index.
func TestIndexOfStaleBackupIncludesEndOfLog(t *testing.T) {
	const entryKindProposal = 1
	f := newFixture(t, 7)
	directory := joinNumberedPath(f.writer.directory, checkpointPrefix, uint64(f.end.Index))
	entry := f.applyCommand(500, indexcmd.Command{CreateBucket: &model.Bucket{Name: "photos"}})
	var tail bytes.Buffer
	_, err := protodelim.MarshalTo(&tail, &raftpb.Message{Entries: []*raftpb.Entry{
		{Term: &entry.ID.Term, Index: &entry.ID.Index, Data: append([]byte{entryKindProposal}, entry.Proposal...)},
	}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "index", "raft-tail"), tail.Bytes(), fileMode))
	var manifest checkpoint.Backup
	manifestPath := filepath.Join(directory, backupManifestName)
	require.NoError(t, json.Unmarshal(readFile(t, manifestPath), &manifest))
	manifest.Files = append(manifest.Files, checkpoint.BackupFile{
		CheckpointFile: wire.CheckpointFile{Name: "raft-tail", Size: int64(tail.Len())},
		CRC64NVME:      crc64nvme.Checksum(tail.Bytes()),
	})
	encoded, err := json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(manifestPath, encoded, fileMode))

	restored, err := f.restoreIndex(directory, time.Time{})
	require.NoError(t, err)
	require.Equal(t, f.end.Index, restored)
}
