package replica

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
)

func TestLongTransferIsProgressUnlessItTimesOut(t *testing.T) {
	offer := wire.SnapshotOffer{SourceAddress: "follower"}
	for cause, expected := range map[error]string{context.DeadlineExceeded: "leader", io.EOF: "follower"} {
		core := &Core{config: Config{Logger: slog.New(slog.DiscardHandler)}}
		for range maxSourceFailureCount {
			require.Equal(t, "follower", core.snapshot.source.chooseAddress(core.now, offer, "leader"))
			core.now += progressTicks
			core.CompleteFetch(Record{}, fmt.Errorf("read a chunk: %w", cause))
		}
		require.Equal(t, expected, core.snapshot.source.chooseAddress(core.now, offer, "leader"))
	}
}
