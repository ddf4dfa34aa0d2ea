package datanode

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// A gateway of release 0.5.0 cannot decode an acknowledgement with that flag.
func TestFullUploadLogIsReportedOnlyFromFormat6(t *testing.T) {
	c, data := newTestCluster(t), make([]byte, minLogBytes/8)
	c.config.Log = LogConfig{Directory: filepath.Join(t.TempDir(), "log"), SizeBytes: minLogBytes}
	c.setState(func(state *indexquery.State) {
		state.Format, state.Members = model.Format5, c.config.MetaAddresses
	})
	c.startNode("")
	fillLog := func() bool {
		var writers sync.WaitGroup
		var isReported atomic.Bool
		for range 12 {
			request := c.newPutRequest(data)
			request.MayUseUploadLog = true
			writers.Go(func() {
				if response, err := c.putBlob(request, data); err == nil && response.HasFullLog {
					isReported.Store(true)
				}
			})
		}
		writers.Wait()
		return isReported.Load()
	}
	for range 2 {
		require.False(t, fillLog())
	}
	c.setState(func(state *indexquery.State) { state.Format, state.Index = model.Format6, 2 })
	c.waitUntil(fillLog)
}
