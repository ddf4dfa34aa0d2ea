package dataclient

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlobThatNoHolderHasIsReadFromAnotherNode(t *testing.T) {
	cluster := startFakeCluster(t, 5)
	blob := cluster.writeText(t, cluster.newClient(0), "photo")
	holders := cluster.GetMap().LocateBlob(blob.ID).ListHolders()
	for node := range cluster.GetMap().Nodes() {
		cluster.nodes[node.ID].blobs.Store(blob.ID, []byte("photo"))
	}
	for _, holder := range holders {
		cluster.nodes[holder].blobs.Delete(blob.ID)
	}
	require.Less(t, len(holders), 5)
	requireText(t, New(Config{Maps: cluster, Transport: cluster.transport, ReadsFromAnyNode: true}), blob, 0, "photo")
}
