package gateway

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestSaturatedCoreStartsOneBlobOfTransfersInARound(t *testing.T) {
	isSaturated := false
	pacer := newTransferPacer(1, func() bool { return isSaturated }, nil)
	require.NoError(t, pacer.openPipe())
	// A transfer with this context fails if it has to wait.
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		require.NoError(t, pacer.admitTransfer(canceled, testPhotoSize))
	}

	isSaturated = true
	for range model.MaxContentSize / testPhotoSize {
		require.NoError(t, pacer.admitTransfer(canceled, testPhotoSize))
	}
	assert.Equal(t, model.CodeOverloaded, model.CodeOf(pacer.admitTransfer(canceled, testPhotoSize)))

	var rounds sync.WaitGroup
	t.Cleanup(rounds.Wait)
	rounds.Go(func() { pacer.runRounds(t.Context()) })
	for range 100 {
		require.NoError(t, pacer.admitTransfer(t.Context(), testPhotoSize), "no transfer has to end")
	}
}
