package mirror

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/smithy-go/middleware"

	"photostore/internal/cluster/model"
)

var errUnconfirmedResponse = errors.New("a successful response does not come from an S3 store, " +
	"and may be a proxy's maintenance page")

// rootPrefixes maps an operation to the start of the name of its response's root element. The SDK decodes any
// other document as an empty result.
var rootPrefixes = map[string]string{
	"ListObjectsV2": "List", "GetBucketVersioning": "Versioning", "GetPublicAccessBlock": "PublicAccessBlock",
	"GetObjectAcl": "AccessControl", "GetObjectTagging": "Tagging", "CopyObject": "CopyObject",
	"ListObjectVersions": "List", "ListMultipartUploads": "List", "ListParts": "List",
	"CreateMultipartUpload": "InitiateMultipartUpload", "CompleteMultipartUpload": "CompleteMultipartUpload",
}

// checkResponse fails for a successful response that lacks the ETag or the document of its operation. No header
// proves its origin, because a proxy can add any. It may replace response.Body.
func checkResponse(request *http.Request, response *http.Response) error {
	const maxPrologSize = 64 << 10
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil
	}
	var prolog bytes.Buffer
	body := io.TeeReader(io.LimitReader(response.Body, maxPrologSize), &prolog)
	var isValid bool
	switch operation := middleware.GetOperationName(request.Context()); {
	case rootPrefixes[operation] != "":
		isValid = strings.HasPrefix(readRootName(body), rootPrefixes[operation])
	case operation == "HeadObject", operation == "UploadPart":
		isValid = response.Header.Get("ETag") != ""
	case operation == "PutBucketVersioning", operation == "PutObjectAcl":
		size, err := io.Copy(io.Discard, body)
		isValid = size == 0 && err == nil
	default:
		return nil
	}
	if !isValid {
		return errUnconfirmedResponse
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&prolog, response.Body), response.Body}
	return nil
}

// readRootName returns an empty string unless body has an XML element.
func readRootName(body io.Reader) string {
	for decoder := xml.NewDecoder(body); ; {
		token, err := decoder.Token()
		if root, isElement := token.(xml.StartElement); isElement || err != nil {
			return root.Name.Local
		}
	}
}

// confirmUpload takes a PUT's response with status 200. An ETag that is not the MD5 digest proves
// nothing, because a static page has one too.
func (d *destination) confirmUpload(
	ctx context.Context, target location, object *model.Object, response *http.Response,
) error {
	header := response.Header
	getETag := func(header http.Header) string { return strings.Trim(header.Get("ETag"), `W/"`) }
	if getETag(header) == object.FormatETag() {
		return nil
	}
	if bodySize, _ := io.CopyN(io.Discard, response.Body, 1); bodySize > 0 || getETag(header) == "" {
		return fmt.Errorf("PutObject returned a body or no ETag: %w", errUnconfirmedResponse)
	}
	stored, err := d.headObject(ctx, target)
	size := stored.Get("Content-Length")
	if getETag(stored) != getETag(header) || size != "" && size != strconv.FormatInt(object.Size, 10) {
		return newUnconfirmedError("PutObject", err)
	}
	if object.Size == 0 { // An empty page gives the same answers.
		return d.requireListedKey(ctx, target)
	}
	return nil
}

// newUnconfirmedError does not wrap readErr, which may be nil, because isRefusal must not apply its status to
// the write.
func newUnconfirmedError(operation string, readErr error) error {
	reason := "a read does not show its effect"
	if readErr != nil {
		reason = readErr.Error()
	}
	return fmt.Errorf("confirm %s: %s: %w", operation, reason, errUnconfirmedResponse)
}
