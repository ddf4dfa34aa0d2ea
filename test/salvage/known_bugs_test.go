package salvage

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

func (c *testCluster) checkStatus(key string, expected int) error {
	if status := c.getSignedStatus(c.photos, key); status != expected {
		return fmt.Errorf("GET of %q has status %d, expected %d", key, status, expected)
	}
	return nil
}

func TestKnownBugUploadWithoutAnAnswerReturns(t *testing.T) {
	const key = "upload without an answer"
	c := startUnreplicatedCluster(t, 1)
	c.Run("collection", "off")
	c.photos.PutRandomObject("first", 100) // It creates the data key.
	backup := c.takeBackup()
	presigned, err := s3.NewPresignClient(c.photos.Client).PresignPutObject(t.Context(),
		&s3.PutObjectInput{Bucket: &c.photos.Name, Key: new(key)})
	require.NoError(t, err)
	body, bodyWriter := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presigned.URL, body)
	require.NoError(t, err)
	request.ContentLength, request.Header["Expect"] = 2, []string{"100-continue"}
	result := make(chan error)
	go func() {
		response, err := (&http.Transport{ExpectContinueTimeout: harness.Timeout}).RoundTrip(request)
		if err == nil {
			_ = response.Body.Close()
		}
		result <- err
	}()
	// The first byte is read once the gateway has accepted the request.
	_, err = io.WriteString(bodyWriter, "a")
	require.NoError(t, err)
	c.Kill("meta-1")
	_, err = io.WriteString(bodyWriter, "b")
	require.NoError(t, errors.Join(err, bodyWriter.Close()))
	harness.WaitUntil(t, func() error {
		if len(c.FindStoredBytes("data-1", []byte(key))) == 0 {
			return errors.New("the blob is not stored")
		}
		return nil
	})
	c.Kill("gateway-1")
	require.Error(t, <-result)
	c.Start("meta-1", "gateway-1")
	c.WaitForReadiness("gateway-1")
	require.NoError(t, c.checkStatus(key, http.StatusNotFound))

	c.runDrill(backup)
	knownbug.ExpectFailure(t, c.checkStatus(key, http.StatusNotFound))
}

func TestKnownBugRestoreRevivesAnObjectThatWasDeletedAfterTheBackup(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.Run("collection", "off")
	c.photos.PutRandomObject("photo", 100)
	backup := c.takeBackup()
	require.NoError(t, c.photos.DeleteObject(t.Context(), "photo"))
	c.runDrill(backup)
	knownbug.ExpectFailure(t, c.checkStatus("photo", http.StatusNotFound))
}

func TestKnownBugRestoreCannotReturnCollectedBytes(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	c.photos.PutRandomObject("deleted by mistake", 100)
	backup := c.takeBackup()
	c.deleteAndCollectOnlyObject("deleted by mistake")
	c.runDrill(backup)
	knownbug.ExpectFailure(t, c.checkStatus("deleted by mistake", http.StatusOK))
}

func TestKnownBugRestoreLosesAnUndo(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	c.putText(versioned, "photo", "original", "")
	time.Sleep(2 * time.Millisecond) // Versions have their times in milliseconds.
	undoTime := time.Now()
	time.Sleep(2 * time.Millisecond)
	require.NoError(t, versioned.DeleteObject(t.Context(), "photo"))
	backup := c.takeBackup()
	c.Run("undo", "versioned/", "--to", undoTime.Format(time.RFC3339Nano))
	versioned.RequireObject("photo", []byte("original"))
	c.runDrill(backup)
	_, err := versioned.GetObject(t.Context(), "photo")
	if err != nil {
		require.Equal(t, "NoSuchKey", harness.GetErrorCode(err))
	}
	knownbug.ExpectFailure(t, err)
}
