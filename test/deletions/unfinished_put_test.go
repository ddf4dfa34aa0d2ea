package deletions

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexquery"
	"photostore/test/harness"
)

func TestErasureCheckWaitsForAnUnfinishedPut(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 16, GCGrace: gcGrace,
	})
	photos, startedAt := c.CreateBucket("photos"), markTime()
	startLargePut(t, photos)
	client := c.ConnectMetadata()
	harness.WaitUntil(t, func() error { // The gateway may have read the body before it has created the upload.
		result, _, err := client.Query(t.Context(), indexquery.Query{GenerationLog: true})
		if err == nil && result.OldestPutAt == 0 {
			return errors.New("the index has no internal upload")
		}
		return err
	})
	c.Kill("gateway-1")
	before := markTime()
	harness.WaitUntil(t, func() error {
		for _, holder := range c.ListErasureHolders(before) {
			if holder == "upload:" || holder == "grace_period:" {
				return fmt.Errorf("%q is a holder", holder)
			}
		}
		return nil
	})
	require.Greater(t, markTime().Sub(startedAt), 2*gcGrace, "the expiry and the purge each take a grace period")
}

// startLargePut sends all but the last byte of a PUT.
func startLargePut(t *testing.T, photos *harness.Bucket) (finishPut func() (status int)) {
	content := make([]byte, 48<<20) // It exceeds the sockets' buffers.
	presigned, err := s3.NewPresignClient(photos.Client).PresignPutObject(t.Context(),
		&s3.PutObjectInput{Bucket: &photos.Name, Key: new("photo")})
	require.NoError(t, err)
	reader, writer := io.Pipe()
	t.Cleanup(func() { _ = writer.Close() })
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presigned.URL, reader)
	require.NoError(t, err)
	request.ContentLength = int64(len(content))
	var upload errgroup.Group
	var status int
	upload.Go(func() error {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		status = response.StatusCode
		return response.Body.Close()
	})
	_, err = writer.Write(content[1:])
	require.NoError(t, err)
	return func() int {
		_, err = writer.Write(content[:1])
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		require.NoError(t, upload.Wait())
		return status
	}
}
