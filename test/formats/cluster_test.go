// Package formats checks that the current code opens the clusters that earlier code stored.
package formats

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

// The archives hold what these names and generateContent describe, so none of them may change.
const (
	plainBucket     = "photos"
	versionedBucket = "versions"
	publicPolicy    = `{"Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject",` +
		`"Resource":"arn:aws:s3:::photos/public/*"}]}`
	unicodeKey    = "päivä/写真 1.jpg"
	partSize      = 5 << 20
	multiBlobSize = 8<<20 + 1000

	backupDirectory = "backup"
	accessKeyFile   = "access-key.json"
)

// accessKey is the content of accessKeyFile. The key is valid only in its archive.
type accessKey struct{ ID, Secret string }

// listPlainObjects returns the size of each object in plainBucket that one PUT wrote.
func listPlainObjects() map[string]int {
	return map[string]int{
		"empty": 0, "multi-blob": multiBlobSize, "public/photo": 300_000,
		"tagged": 100, unicodeKey: 70_000, "unflushed": 2000,
	}
}

// generateContent returns bytes that compress well, and differ by label and in every 32 KiB.
func generateContent(label string, size int) []byte {
	content := make([]byte, size)
	for offset := 0; offset < size; offset += 32 << 10 {
		copy(content[offset:], fmt.Sprint(label, " at ", offset))
	}
	return content
}

// createCluster gives the metadata nodes fixed addresses, because their directories store them.
func createCluster(t *testing.T) *harness.Cluster {
	harness.ReserveProcessors(t)
	firstPort := harness.ReserveFixedPorts(t)
	cluster := harness.CreateCluster(t, harness.Options{
		DataNodeCount: 3, GatewayCount: 1, PartitionCount: 16, GCGrace: 8 * time.Second,
		Arguments: map[string][]string{"gateway": {"--cache-size=0"}},
	})
	require.NoError(t, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		for index, member := range layout.ListNodes(harness.RoleMeta) {
			node, err := layout.FindNode(member.Name)
			if err != nil {
				return err
			}
			node.Address = fmt.Sprint("127.0.0.1:", firstPort+index)
		}
		return nil
	}))
	return cluster
}
