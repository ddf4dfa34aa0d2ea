package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestBatchTimeIsTheStampOnlyIfThatHasATime(t *testing.T) {
	batch := codec.Marshal(indexcmd.Batch{
		Time: 100, Commands: []indexcmd.Command{{PutObject: &indexcmd.PutObject{Object: model.Object{Key: "photo"}}}},
	})
	for stampTime, expected := range map[int64]int64{0: 100, 200: 200} {
		keys := ListChangedKeys([]model.LogEntry{{Proposal: indexcmd.AddStamp(batch, indexcmd.Stamp{Time: stampTime})}})
		require.Equal(t, expected, keys[0].BatchTime)
	}
}
