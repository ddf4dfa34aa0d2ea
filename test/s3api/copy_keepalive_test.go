package s3api

import (
	"encoding/xml"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestLargeSelfCopyAnswersEarlyAndAbortsOnFailure(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	c.send("PUT", "key", strings.Repeat("a", 160<<20)).expectStatus(200)
	dataNodes := c.cluster.ListNames(harness.RoleData)
	copyOntoItself := func(afterStatus func()) (string, error) {
		c.cluster.Pause(dataNodes...)
		resumed := make(chan struct{})
		time.AfterFunc(300*time.Millisecond, func() {
			defer close(resumed)
			c.cluster.Resume(dataNodes...)
		})
		response, err := c.httpClient.Do(c.newRequest("PUT", "key", "",
			c.formatSourceHeader("key"), "X-Amz-Metadata-Directive: REPLACE", "Content-Type: video/mp4"))
		<-resumed
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		afterStatus()
		body, err := io.ReadAll(response.Body)
		return string(body), err
	}
	prefix := "^" + regexp.QuoteMeta(xml.Header) + " *"

	body, err := copyOntoItself(func() {})
	require.NoError(t, err)
	require.Regexp(t, prefix+"<CopyObjectResult.*</CopyObjectResult>$", body)
	c.send("HEAD", "key", "").expectHeader("Content-Type", "video/mp4")

	body, err = copyOntoItself(func() {
		// The copy needs every data node, and the delete only one as its witness.
		c.cluster.Pause(dataNodes[0])
		defer c.cluster.Resume(dataNodes[0])
		c.send("DELETE", "key", "").expectStatus(204)
	})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Regexp(t, prefix+"$", body)
	c.send("HEAD", "key", "").expectStatus(404)
}
