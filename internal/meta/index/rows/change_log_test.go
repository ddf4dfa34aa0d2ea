package rows

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/change"
)

func FuzzDecodeChanges(f *testing.F) {
	key := TableDestructionLog.EncodeNumber(9)
	version := change.Version{ID: 7, WrittenAt: 5000, Size: 2 << 20, IsPublic: true}
	older := change.Version{ID: 3, WrittenAt: 9000, IsNullVersion: true, IsDeleteMarker: true}
	for _, recorded := range []change.Change{
		{Kind: change.KindPut, Version: version, CurrentVersion: 7, ReplacedVersion: 5, Destroyed: older},
		{Kind: change.KindRemoval, Version: version, Destroyed: version, CurrentVersion: 3, IsExpiry: true},
		{Kind: change.KindUpdate, Version: older, SetsTags: true, SetsACL: true, Position: 300},
	} {
		recorded.LogIndex, recorded.Time, recorded.Bucket, recorded.Key = 9, 5000, 2, "a\x00b"
		value := ChangeRow{Time: 5000}.Encode(AppendChange(nil, &recorded))
		require.Equal(f, []change.Change{recorded}, new(Reader).DecodeChanges(key, value))
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		var reader Reader
		for _, decoded := range reader.DecodeChanges(key, value) {
			if reader.Err() == nil && decoded.Destroyed.ID != 0 {
				encoded := ChangeRow{Time: decoded.Time}.Encode(AppendChange(nil, &decoded))
				require.Equal(t, []change.Change{decoded}, reader.DecodeChanges(key, encoded))
			}
		}
	})
}
