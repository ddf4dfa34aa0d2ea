package mirror

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func startHandlerDestination(t *testing.T, handler http.HandlerFunc) *destination {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return newDestination(
		DestinationConfig{Endpoint: server.URL, Region: defaultRegion, AccessKeyID: "a", SecretAccessKey: "b"}, 1)
}

func TestMaintenancePageIsNoSuccess(t *testing.T) {
	t.Parallel()
	for _, body := range []string{"", "Back soon", "<html><body>Back soon</body></html>"} {
		for _, etag := range []string{"", `"5f3c-9"`} {
			d := startHandlerDestination(t, func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("X-Amz-Request-Id", "1")
				writer.Header().Set("ETag", etag)
				writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
				fmt.Fprint(writer, body)
			})
			ctx, target, object := t.Context(), location{"photos", "photo"}, &model.Object{Size: 5}
			_, listErr := d.listOneKey(ctx, target.bucket)
			_, uploadErr := d.sendPut(ctx, target, strings.NewReader("hello"), object)
			_, emptyErr := d.sendPut(ctx, target, http.NoBody, &model.Object{})
			_, findErr := d.findCopy(ctx, target)
			for operation, err := range map[string]error{
				"list": listErr, "find": findErr, "upload": uploadErr, "empty upload": emptyErr,
				"multipart": d.putMultipartObject(ctx, target, sourceContent{object: object}),
				"delete":    d.deleteObject(ctx, target),
				"ACL":       d.updateObject(ctx, target, object, updateACL),
				"tags":      d.updateObject(ctx, target, object, updateTags),
			} {
				assert.ErrorIs(t, err, errUnconfirmedResponse, "%s, body %q, ETag %q", operation, body, etag)
				assert.False(t, isRefusal(err), operation)
			}
		}
	}
}

func TestUploadWithAnOpaqueETagSucceeds(t *testing.T) {
	t.Parallel()
	d := startHandlerDestination(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("ETag", `"opaque"`)
		writer.Header().Set("Content-Length", "5")
	})
	_, err := d.sendPut(t.Context(), location{"photos", "photo"}, strings.NewReader("hello"), &model.Object{Size: 5})
	require.NoError(t, err)
}

func TestTruncatedListingWithoutATokenFails(t *testing.T) {
	t.Parallel()
	d := startHandlerDestination(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<ListBucketResult><IsTruncated>true</IsTruncated>",
			"<Contents><Key>photo</Key></Contents></ListBucketResult>")
	})
	_, err := d.listOneKey(t.Context(), "photos")
	require.ErrorContains(t, err, "continuation token")
}
