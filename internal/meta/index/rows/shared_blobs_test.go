package rows

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestLinkedCopyDecodesWithAndWithoutARecord(t *testing.T) {
	expected := LinkedCopy{Target: indexcmd.ObjectKey{Bucket: 1, Key: "photo"}, Version: 7}
	var decoded LinkedCopy
	require.NoError(t, codec.Unmarshal(codec.Marshal([]any{expected.Target, expected.Version}), &decoded))
	require.Equal(t, expected, decoded)
	for _, expected.Record = range []*model.BlobRef{nil, {Size: 100}} {
		require.NoError(t, codec.Unmarshal(codec.Marshal(expected), &decoded))
		require.Equal(t, expected, decoded)
	}
}
