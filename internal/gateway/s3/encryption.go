package s3

import (
	"encoding/xml"
	"net/http"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

// Every bucket encrypts with keys that the store manages, which S3 calls SSE-S3. As in S3, that
// cannot be turned off, so the bucket calls have nothing to store.
const (
	encryptionHeader    = "X-Amz-Server-Side-Encryption"
	encryptionAlgorithm = "AES256"
)

// checkEncryption accepts a request for encryption only if it will be honoured.
func (h *Handler) checkEncryption(algorithm string) error {
	switch {
	case strings.HasPrefix(algorithm, "aws:"):
		return apierror.Unsupported("server-side encryption with %.64q", algorithm)
	case !strings.EqualFold(algorithm, encryptionAlgorithm):
		return model.Errorf(model.CodeInvalidArgument,
			"the server-side encryption is %.64q, expected %s", algorithm, encryptionAlgorithm)
	}
	return nil
}

func (h *Handler) checkEncryptionHeader(method string, header http.Header) error {
	values := header[encryptionHeader]
	if len(values) == 0 {
		return nil
	}
	if method == http.MethodGet || method == http.MethodHead {
		return model.Errorf(model.CodeInvalidArgument,
			"x-amz-server-side-encryption is not valid in a %s request", method)
	}
	return h.checkEncryption(strings.Join(values, ","))
}

func (r *request) asksForEncryption() bool { return r.Header[encryptionHeader] != nil }

func (r *request) setEncryptionHeader(isSealed bool) {
	if isSealed {
		r.setHeader("x-amz-server-side-encryption", encryptionAlgorithm)
	}
}

func (h *Handler) getBucketEncryption(r *request) error {
	if err := h.checkEncryption(encryptionAlgorithm); err != nil {
		return err
	}
	document := xmldoc.NewBuilder("ServerSideEncryptionConfiguration", 0)
	document.Open("Rule")
	document.Open("ApplyServerSideEncryptionByDefault")
	document.AddText("SSEAlgorithm", encryptionAlgorithm)
	document.Close("ApplyServerSideEncryptionByDefault")
	document.AddBool("BucketKeyEnabled", false)
	document.Close("Rule")
	return r.writeDocument(document)
}

func (h *Handler) putBucketEncryption(r *request) error {
	var configuration struct {
		XMLName xml.Name `xml:"ServerSideEncryptionConfiguration"`
		Rule    struct {
			ApplyServerSideEncryptionByDefault struct {
				SSEAlgorithm string
				Other        *xmldoc.Unsupported `xml:",any"`
			}
			// BucketKeyEnabled has no effect without KMS, in S3 too.
			BucketKeyEnabled bool
			Other            *xmldoc.Unsupported `xml:",any"`
		}
		Other *xmldoc.Unsupported `xml:",any"`
	}
	if err := h.readXML(r, maxSettingsSize, &configuration); err != nil {
		return err
	}
	if err := h.checkEncryption(configuration.Rule.ApplyServerSideEncryptionByDefault.SSEAlgorithm); err != nil {
		return err
	}
	return r.writeStatus(http.StatusOK)
}

// deleteBucketEncryption resets a bucket to the default, which it already has.
func (h *Handler) deleteBucketEncryption(r *request) error {
	return r.writeStatus(http.StatusNoContent)
}
