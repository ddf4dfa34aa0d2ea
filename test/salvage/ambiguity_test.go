package salvage

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
	"photostore/test/harness"
)

// callbackReader is an empty reader that calls the function.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestRestoreNamesAKeyWithConcurrentUploadsAndKeepsBoth(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.Run("collection", "off")
	// Release 0.3.0 has created this bucket in an earlier restore.
	_, err := c.ConnectMetadata().Commit(t.Context(), indexcmd.Command{CreateBucket: &model.Bucket{
		Name: "replaced-photos", Creator: "photostore salvage", Versioning: model.VersioningEnabled,
		Lifecycle: []model.LifecycleRule{{IsEnabled: true, ExpirationDays: 30, NoncurrentDays: 30}},
	}})
	require.NoError(t, err)
	backup := c.takeBackup()
	presigned, err := s3.NewPresignClient(c.photos.Client).PresignPutObject(t.Context(),
		&s3.PutObjectInput{Bucket: &c.photos.Name, Key: new("photo")})
	require.NoError(t, err)
	innerResult := make(chan error, 1)
	putInner := callbackReader(func() { innerResult <- c.photos.PutObject(t.Context(), "photo", []byte("inner")) })
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presigned.URL,
		io.MultiReader(putInner, strings.NewReader("outer")))
	require.NoError(t, err)
	request.ContentLength, request.Header["Expect"] = int64(len("outer")), []string{"100-continue"}
	response, err := (&http.Transport{ExpectContinueTimeout: harness.Timeout}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.NoError(t, <-innerResult)
	require.Equal(t, http.StatusOK, response.StatusCode)

	c.wipeMembers()
	c.Run("restore", "--accept-loss", backup)
	result := c.TryRun("finish-restore")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, "concurrent\tphotos/photo\n")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObject("photo", []byte("outer"))
	c.openBucket("replaced-photos").RequireObject("photo", []byte("inner"))
	replaced, err := indexread.FindBucket(t.Context(), c.ConnectMetadata(), "replaced-photos")
	require.NoError(t, err)
	require.Empty(t, replaced.Lifecycle)
}
