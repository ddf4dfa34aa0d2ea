// Package formats checks that the current code opens the clusters that earlier code stored.
package formats

import (
	"fmt"
	"slices"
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
	smallPartSize = 70_000
	multiBlobSize = 8<<20 + 1000

	backupDirectory = "backup"
	accessKeyFile   = "access-key.json"
)

// accessKey is the content of accessKeyFile. The key is valid only in its archive.
type accessKey struct{ ID, Secret string }

// archiveSize selects the objects of an archive. Sealed blobs do not compress, so a committed archive
// of format 2 or later is small: it lacks the object "multi-blob", and each upload has one small part.
type archiveSize int

const (
	fullArchive archiveSize = iota
	smallArchive
)

// listPlainObjects returns the size of each object in plainBucket that one PUT wrote.
func (s archiveSize) listPlainObjects() map[string]int {
	sizes := map[string]int{"empty": 0, "public/photo": 300_000, "tagged": 100, unicodeKey: 70_000, "unflushed": 2000}
	if s == fullArchive {
		sizes["multi-blob"] = multiBlobSize
	}
	return sizes
}

// listParts returns the content of each part of the upload of key.
func (s archiveSize) listParts(key string) [][]byte {
	if s == smallArchive {
		return [][]byte{generateContent(key, smallPartSize)}
	}
	return [][]byte{generateContent(key, partSize), []byte(key)}
}

// joinParts returns the content of the completed upload of key.
func (s archiveSize) joinParts(key string) []byte { return slices.Concat(s.listParts(key)...) }

// generateContent returns bytes that compress well, and differ by label and in every 32 KiB.
func generateContent(label string, size int) []byte {
	content := make([]byte, size)
	for offset := 0; offset < size; offset += 32 << 10 {
		copy(content[offset:], fmt.Sprint(label, " at ", offset))
	}
	return content
}

func createCluster(t *testing.T) *harness.Cluster {
	return createClusterWithOptions(t, harness.Options{DataNodeCount: 3})
}

// createClusterWithOptions gives the metadata nodes fixed addresses, because their directories store them.
func createClusterWithOptions(t *testing.T, options harness.Options) *harness.Cluster {
	firstPort := harness.ReserveFixedPorts(t)
	options.GatewayCount, options.PartitionCount, options.GCGrace = 1, 16, 8*time.Second
	options.Arguments = map[string][]string{"gateway": {"--cache-size=0"}}
	cluster := harness.CreateCluster(t, options)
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
