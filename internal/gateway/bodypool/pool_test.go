package bodypool

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestOnlyAStalledBodyLosesItsMemoryToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, content := New(3*chunkSize), bytes.Repeat([]byte("ab"), chunkSize)
		stalledSource, sender := io.Pipe()
		stalledErrors := make(chan error)
		go func() {
			_, err := pool.ReadBody(stalledSource)
			stalledErrors <- err
		}()
		_, err := sender.Write(content)
		require.NoError(t, err)
		synctest.Wait()
		_, err = pool.ReadBody(bytes.NewReader(content))
		require.Equal(t, model.CodeOverloaded, model.CodeOf(err), "the first body still makes progress")

		time.Sleep(stallTimeout)
		body, err := pool.ReadBody(bytes.NewReader(content))
		require.NoError(t, err)
		require.NoError(t, sender.Close())
		require.Equal(t, model.CodeOverloaded, model.CodeOf(<-stalledErrors))

		time.Sleep(stallTimeout)
		_, err = pool.ReadBody(bytes.NewReader(content))
		require.Equal(t, model.CodeOverloaded, model.CodeOf(err), "a complete body is never discarded")
		require.Equal(t, content, body.JoinChunks())
		body.Release()

		_, err = pool.ReadBody(io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrUnexpectedEOF)))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.Zero(t, pool.usedBytes)
		require.Empty(t, pool.progressTimes)
	})
}
