package mirror

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// SeaweedFS states EncodingType=url, and lists the keys of uploads as they are.
func TestUploadIsFoundWhetherOrNotTheListingEncodesItsKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		for _, encodeKey := range []func(string) string{url.QueryEscape, func(key string) string { return key }} {
			s.runLocked(func() {
				s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
					const upload = "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>"
					key := request.URL.Query().Get("prefix")
					fmt.Fprintf(writer, "<ListMultipartUploadsResult><EncodingType>url</EncodingType>"+upload+upload+
						"</ListMultipartUploadsResult>", encodeKey(key), "own", encodeKey(key+".old"), "other")
					return true
				}
			})
			for _, key := range []string{"a b.jpg", "a+b.jpg", "100%.jpg", "a%20b.jpg"} {
				uploadIDs, err := m.destination.listUploadIDs(t.Context(), location{"photos", key})
				require.NoError(t, err)
				require.Equal(t, []*string{new("own")}, uploadIDs, key)
			}
		}
	})
}
