package metaclient

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

func TestKnownBugPipelinedPartConflictsWithItsPredecessor(t *testing.T) {
	// One connection sends command twice. The first commits at log index 20, after the deadline of the second.
	findKnownIndex := func(command indexcmd.Command) model.LogIndex {
		pipelined := newTimedProposal(1000, 0)
		pipelined.command, pipelined.knownIndex, pipelined.timing.ConnectionID = command, 10, 1
		var writes ownWrites
		writes.recordBatch([]*Proposal{pipelined}, make([]indexcmd.CommandResult, 1), logPosition{1, 20})
		return writes.skipEarlierRequests(pipelined, logPosition{1, 10}).index
	}
	deletion := newDeleteProposal("video").command
	require.EqualValues(t, 20, findKnownIndex(deletion))

	var violation error
	part := &indexcmd.PutPart{Upload: indexcmd.UploadRef{Target: deletion.DeleteObject.Target}}
	if index := findKnownIndex(indexcmd.Command{PutPart: part}); index != 20 {
		violation = fmt.Errorf("the second PutPart carries log index %d, expected 20", index)
	}
	knownbug.ExpectFailure(t, violation)
}
