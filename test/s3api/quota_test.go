package s3api

import (
	"encoding/json"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func (c client) readFootprint() model.Footprint {
	var report struct{ Used model.Footprint }
	require.NoError(c.t, json.Unmarshal([]byte(c.runPhotostore("bucket", "quota", c.bucket, "--json")), &report))
	return report.Used
}

func (c client) TestConcurrentUploadsFillAQuotaExactly(t *testing.T) {
	c.runPhotostore("bucket", "quota", c.bucket, "--size", "50")
	var uploads sync.WaitGroup
	for number := range 24 {
		gateway := []client{c, c.withOtherGateway()}[number%2]
		uploads.Go(func() { gateway.send("PUT", fmt.Sprint(number), "hello") })
	}
	uploads.Wait()
	require.Equal(t, model.Footprint{Bytes: 50, Objects: 10}, c.readFootprint())

	key := c.send("GET", "", "").findTexts("Contents/Key")[0]
	c.send("PUT", key, "jello").expectStatus(200)
	c.send("PUT", key, "longer").expectError(403, "QuotaExceeded")
	c.send("PUT", "copy", "", c.formatSourceHeader(key)).expectError(403, "QuotaExceeded")
	c.postForm(c.presignForm(formLifetime), nil, "hello").expectError(403, "QuotaExceeded")
	c.send("DELETE", key, "").expectStatus(204)
	c.send("PUT", "other", "hello").expectStatus(200)
}

func (c client) TestQuotaRefusesABodyUnreadAndCountsParts(t *testing.T) {
	c.runPhotostore("bucket", "quota", c.bucket, "--size", "8", "--objects", "1")
	id := c.createUpload("key")
	for _, target := range []string{"other", "key?partNumber=1&uploadId=" + id} {
		connection := c.dial()
		connection.writeHeader(c.newRequest("PUT", target, "123456789", "Expect: 100-continue"))
		connection.readReply().expectError(403, "QuotaExceeded")
	}
	c.uploadPart("key", id, 1, "first")
	part := c.uploadPart("key", id, 1, "replaced")
	c.send("PUT", "key?partNumber=2&uploadId="+id, "x").expectError(403, "QuotaExceeded")
	c.send("POST", "other?uploads", "").expectError(403, "QuotaExceeded")
	c.completeUpload("key", id, part).expectStatus(200)
	require.Equal(t, model.Footprint{Bytes: 8, Objects: 1}, c.readFootprint())
	c.runPhotostore("bucket", "quota", c.bucket, "--size", "0", "--objects", "0")
	c.putKeys("other")
}

func (c client) TestOwnerCannotShedAQuotaByRecreatingItsBucket(_ *testing.T) {
	tenant := c.withNewKey("--owner", c.bucket)
	c.runPhotostore("bucket", "quota", c.bucket, "--objects", "1")
	tenant.send("DELETE", "", "").expectDenial()
	c.send("DELETE", "", "").expectStatus(204)
	tenant.send("PUT", "", "").expectStatus(200)
	tenant.send("DELETE", "", "").expectStatus(204)
}
