package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) runRequestedAudit(t *testing.T) *auditRequest {
	request := f.getNode(1).reconciler.requestAudit()
	f.runFor(maxRequestedAuditWindow + time.Second)
	select {
	case <-request.done:
	default:
		t.Fatal("the requested audit has not ended")
	}
	return request
}

func TestRequestedAuditDeletesWhatTheDeletionLogOmits(t *testing.T) {
	f := newFixture(t, 2)
	refs := f.writeBlobs(20, 100)
	f.passGrace()
	delete(f.blobs, refs[0].ID)
	request := f.runRequestedAudit(t)
	require.NoError(t, request.err)
	require.Greater(t, request.cleanBelow, refs[0].ID.GetGeneration())
	require.False(t, f.hasBlob(1, refs[0]))
	require.True(t, f.hasBlob(2, refs[0]), "the node without a request")
}

func TestRequestedAuditFailsUntilTheUploadsOfALostLineageAreCollected(t *testing.T) {
	f := newFixture(t, 2)
	f.passGrace()
	backupState := f.state
	f.passGrace()
	lost := f.writeBlobs(1, 100)[0]
	f.state = backupState
	f.state.Lineage++
	delete(f.blobs, lost.ID)
	require.ErrorContains(t, f.runRequestedAudit(t).err, "finish-restore")
	f.getNode(1).reconciler.ReportSalvage(f.state.Lineage)
	require.ErrorContains(t, f.runRequestedAudit(t).err, "from before a restore")
	f.passGrace()
	f.passGrace()
	require.NoError(t, f.runRequestedAudit(t).err)
	require.False(t, f.hasBlob(1, lost))
}
