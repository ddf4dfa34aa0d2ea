// Package disasters takes clusters of real processes beyond the bounds of P1, where no history can
// be linearizable. What must still hold is that the status tells the truth, that the damage stays
// confined, and that no answer is wrong.
package disasters

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

var seedFlag = flag.Uint64("seed", 1, "seed of the layouts and the choices of nodes")

const (
	replicaCount = 3
	repairDelay  = 3 * time.Second
	gcGrace      = 4 * time.Second
	objectCount  = 100
)

// disaster is a cluster with objects that are never overwritten.
type disaster struct {
	*harness.Cluster
	t         *testing.T
	random    *rand.Rand
	inspector *harness.Inspector
	bucket    *harness.Bucket
	objects   map[string][]byte
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(*seedFlag, 0)) }

func startDisaster(t *testing.T, random *rand.Rand, options harness.Options) *disaster {
	t.Parallel()
	options.GatewayCount, options.PartitionCount, options.RepairDelay, options.GCGrace = 1, 32, repairDelay, gcGrace
	if options.Arguments == nil {
		options.Arguments = map[string][]string{}
	}
	options.Arguments["gateway"] = []string{"--cache-size=0"}
	cluster := harness.StartCluster(t, options)
	return &disaster{
		Cluster: cluster, t: t, random: random, inspector: cluster.NewInspector(),
		bucket: cluster.CreateBucket("photos"), objects: map[string][]byte{},
	}
}

func (d *disaster) putObjects(count, size int) {
	for range count {
		key, content := fmt.Sprint("photo-", len(d.objects)), make([]byte, size)
		copy(content, key)
		require.NoError(d.t, d.bucket.PutObject(d.t.Context(), key, content))
		d.objects[key] = content
	}
}

func (d *disaster) shuffleNames(names []string) []string {
	d.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	return names
}

func (d *disaster) locateBlobs() (blobs []harness.StoredBlob) {
	harness.WaitUntil(d.t, func() (err error) {
		blobs, err = d.inspector.LocateBlobs()
		return err
	})
	return blobs
}

// waitForRepair waits until each of the objects has N copies on running nodes.
func (d *disaster) waitForRepair() {
	d.t.Helper()
	d.inspector.WaitForStatus(d.checkRepair)
}

func (d *disaster) checkRepair(status *statusapi.Status) error {
	blobs, err := d.inspector.LocateBlobs()
	for _, blob := range blobs {
		if d.objects[blob.Key] != nil && len(blob.Holders) < replicaCount {
			return fmt.Errorf("%s has %d copies, expected %d: %+v",
				blob.Key, len(blob.Holders), replicaCount, status.Advice)
		}
	}
	return err
}

// requireNoWrongAnswer requires that each GET returns its object or a 5xx status.
func (d *disaster) requireNoWrongAnswer() {
	d.t.Helper()
	var readers errgroup.Group
	for key, expected := range d.objects {
		readers.Go(func() error {
			content, err := d.bucket.GetObject(d.t.Context(), key)
			if harness.GetHTTPStatus(err) < http.StatusInternalServerError && !bytes.Equal(content, expected) {
				return errors.Join(fmt.Errorf("the answer for the acknowledged object %s is wrong", key), err)
			}
			return nil
		})
	}
	require.NoError(d.t, readers.Wait())
}
