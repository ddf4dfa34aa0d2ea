package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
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

// deletePublishedCopy returns the state of a deleted object's copy shortly before its delay ends. The destination has
// no versioning, publishes every key, and aborts an upload after uploadLifetime. If that is zero, it has no uploads.
func deletePublishedCopy(t *testing.T, uploadLifetime time.Duration) (isPublic, isInUpload bool) {
	const content = "content"
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 8*logReadDuration)
		defer stop()
		s.changeAndWait("photo", content)
		var expiresAt time.Time
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				switch query := request.URL.Query(); {
				case query.Has("policy"):
					fmt.Fprint(writer, `{"Statement": {"Effect": "Allow", "Principal": "*",
						"Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*"}}`)
				case query.Has("uploads") && uploadLifetime == 0:
					writer.WriteHeader(http.StatusNotImplemented)
				case query.Has("uploads") && request.Method == http.MethodGet:
					fmt.Fprint(writer, "<ListMultipartUploadsResult/>")
				case query.Has("uploads"):
					fmt.Fprint(writer,
						"<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
				case query.Has("partNumber"):
					expiresAt = time.Now().Add(uploadLifetime)
					fmt.Fprint(writer, "<CopyPartResult><ETag>a</ETag></CopyPartResult>")
				case query.Has("uploadId"):
					fmt.Fprintf(writer, "<ListPartsResult><Part><Size>%d</Size></Part></ListPartsResult>", len(content))
				default:
					return false
				}
				return true
			}
		})
		s.changeSource("photo", "")
		time.Sleep(7 * logReadDuration)
		s.runLocked(func() { isPublic, isInUpload = s.destination["photo"] != "", time.Now().Before(expiresAt) })
	})
	return isPublic, isInUpload
}

func TestPublishedCopyMovesIntoAnUpload(t *testing.T) {
	t.Parallel()
	isPublic, isInUpload := deletePublishedCopy(t, 8*logReadDuration)
	require.False(t, isPublic)
	require.True(t, isInUpload)
}

func TestKnownBugDelayedCopyStaysPublicAtAStoreWithoutUploads(t *testing.T) {
	t.Parallel()
	var violation error
	if isPublic, _ := deletePublishedCopy(t, 0); isPublic {
		violation = errors.New("the policy publishes the copy of a deleted object")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugHiddenCopyExpiresBeforeItsDelay(t *testing.T) {
	t.Parallel()
	var violation error
	if isPublic, isInUpload := deletePublishedCopy(t, 2*logReadDuration); !isPublic && !isInUpload {
		violation = errors.New("the destination has lost the copy before --delete-delay has ended")
	}
	knownbug.ExpectFailure(t, violation)
}
