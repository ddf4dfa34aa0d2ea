package s3api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

const (
	classHeader           = "x-amz-storage-class"
	infrequentClassHeader = "X-Amz-Storage-Class: STANDARD_IA"
)

func (c client) TestStorageClassOfWritesIsReturned(_ *testing.T) {
	c.send("PUT", "a", "hello").expectStatus(200)
	c.send("PUT", "b", "hello", infrequentClassHeader).expectStatus(200)
	c.send("PUT", "c", "", c.formatSourceHeader("b")).expectStatus(200)
	c.send("PUT", "d", "", c.formatSourceHeader("a"), "X-Amz-Storage-Class: GLACIER_IR").expectStatus(200)
	id := c.send("POST", "e?uploads", "", "X-Amz-Storage-Class: ONEZONE_IA").findTexts("UploadId")[0]
	c.send("GET", "?uploads", "").expectTexts("Upload/StorageClass", "ONEZONE_IA")
	c.completeUpload("e", id, c.uploadPart("e", id, 1, "hello")).expectStatus(200)
	c.send("PUT", "f", "hello").expectStatus(200)

	expected := []string{"STANDARD", "STANDARD_IA", "STANDARD", "GLACIER_IR", "ONEZONE_IA", "STANDARD"}
	c.send("GET", "?list-type=2", "").expectTexts("Contents/StorageClass", expected...)
	c.send("GET", "?versions", "").expectTexts("Version/StorageClass", expected...)
	c.send("HEAD", "a", "").expectHeader(classHeader, "")
	c.send("GET", "d", "").expectBody("hello").expectHeader(classHeader, "GLACIER_IR")
	c.send("GET", "b?attributes", "", "X-Amz-Object-Attributes: StorageClass").
		expectTexts("StorageClass", "STANDARD_IA")

	c.send("PUT", "a", "", c.formatSourceHeader("a"), infrequentClassHeader).expectStatus(200)
	c.send("GET", "a", "").expectBody("hello").expectHeader(classHeader, "STANDARD_IA")
	c.send("PUT", "a", "", c.formatSourceHeader("a"), "X-Amz-Storage-Class: STANDARD").expectStatus(200)
	c.send("GET", "a", "").expectBody("hello").expectHeader(classHeader, "")
}

// The objects are too small for stripes, which this cluster has too few nodes for.
func (c client) TestColdScanAppliesTransitions(t *testing.T) {
	c.enableVersioning()
	content := strings.Repeat("a", model.MinTransitionSize)
	for _, key := range []string{"new/photo", "old/photo", "old/photo"} {
		c.send("PUT", key, content).expectStatus(200)
	}
	c.send("PUT", "old/thumbnail", content[1:]).expectStatus(200)
	c.send("PUT", "?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix>old/</Prefix>"+
		"<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition>"+
		"<Transition><Days>30</Days><StorageClass>GLACIER_IR</StorageClass></Transition>"+
		"<NoncurrentVersionTransition><NoncurrentDays>0</NoncurrentDays><StorageClass>ONEZONE_IA</StorageClass>"+
		"</NoncurrentVersionTransition></Rule></LifecycleConfiguration>").expectStatus(200)
	require.Contains(t, c.runPhotostore("cold", "scan", "--wait"), "is finished")
	c.send("GET", "?versions", "").
		expectTexts("Version/StorageClass", "STANDARD", "STANDARD_IA", "ONEZONE_IA", "STANDARD")
	c.send("GET", "old/photo", "").expectBody(content).expectHeader(classHeader, "STANDARD_IA")
}
