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
	for _, body := range []string{"", "Back soon", "<html><body>Back soon</body></html>"} {
		for _, etag := range []string{"", `"5f3c-9"`} {
			d := startHandlerDestination(t, func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("ETag", etag)
				writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
				fmt.Fprint(writer, body)
			})
			ctx, target, object := t.Context(), location{"photos", "photo"}, &model.Object{Size: 5}
			_, listErr := d.listKeys(ctx, target.bucket, "", 1)
			_, probeErr := d.probeKey(ctx, target)
			for operation, err := range map[string]error{
				"list": listErr, "probe": probeErr,
				"upload":    d.sendPut(ctx, target, http.Header{}, strings.NewReader("hello"), object),
				"multipart": d.putMultipartObject(ctx, target, sourceContent{object: object}),
				"delete":    d.deleteObject(ctx, target),
				"ACL":       d.updateObject(ctx, target, object, difference{inACL: true}),
				"tags":      d.updateObject(ctx, target, object, difference{inTags: true}),
			} {
				assert.ErrorIs(t, err, errUnconfirmedResponse, "%s, body %q, ETag %q", operation, body, etag)
				assert.False(t, isRefusal(err), operation)
			}
		}
	}
}

func TestUploadWithAnOpaqueETagSucceeds(t *testing.T) {
	for _, requestID := range []string{"", "1"} {
		d := startHandlerDestination(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(requestIDHeader, requestID)
			writer.Header().Set("ETag", `"opaque"`)
			writer.Header().Set("Content-Length", "5")
		})
		require.NoError(t, d.sendPut(t.Context(), location{"photos", "photo"}, http.Header{},
			strings.NewReader("hello"), &model.Object{Size: 5}))
	}
}
