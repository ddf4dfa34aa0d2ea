package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
)

func TestSnapshotAlternatesBetweenSlowSources(t *testing.T) {
	var core Core
	offer := wire.SnapshotOffer{SourceAddress: "follower"}
	for _, expected := range []string{"follower", "leader", "follower"} {
		require.Equal(t, expected, core.snapshot.source.chooseAddress(0, offer, "leader"))
		core.ChangeSnapshotSource()
	}
}
