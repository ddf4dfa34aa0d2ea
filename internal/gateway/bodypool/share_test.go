package bodypool

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestFloodingOwnerLeavesRoomForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, content := New(64*chunkSize), make([]byte, chunkSize)
		slowSource, sender := io.Pipe()
		var bodies []*Body
		slowResult := make(chan error)
		go func() {
			body, err := pool.ReadBodyFor("other", slowSource)
			if err == nil {
				body.Release()
			}
			slowResult <- err
		}()
		_, err := sender.Write(content)
		require.NoError(t, err)
		time.Sleep(2 * stallTimeout)

		for err == nil {
			var body *Body
			if body, err = pool.ReadBodyFor("flooder", bytes.NewReader(content)); err == nil {
				bodies = append(bodies, body)
			}
		}
		require.Equal(t, model.CodeOverloaded, model.CodeOf(err))
		require.Greater(t, len(bodies), 48)
		body, err := pool.ReadBodyFor("other", bytes.NewReader(make([]byte, 8*chunkSize)))
		require.NoError(t, err)
		require.NoError(t, sender.Close())
		require.NoError(t, <-slowResult, "a flood does not discard the body of an owner that holds less")

		for _, held := range append(bodies, body) {
			held.Release()
		}
		require.Empty(t, pool.ownerBytes)
	})
}
