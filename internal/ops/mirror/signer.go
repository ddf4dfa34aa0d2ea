package mirror

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// reducedWhitespaceKey marks a context whose requests are signed in the form that MinIO verifies, in which
// each run of Unicode whitespace in a header value is one U+0020. The values that are sent stay the same.
type reducedWhitespaceKey struct{}

// requestSigner is the SDK's signer with support for reducedWhitespaceKey and numberAttempt.
type requestSigner struct{ signer *v4.Signer }

func (s requestSigner) SignHTTP(
	ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string,
	signingTime time.Time, options ...func(*v4.SignerOptions),
) error {
	numberAttempt(ctx, request, signingTime)
	if ctx.Value(reducedWhitespaceKey{}) != nil {
		defer maps.Copy(request.Header, reduceHeaderWhitespace(request.Header))
	}
	return s.signer.SignHTTP(ctx, credentials, request, payloadHash, service, region, signingTime, options...)
}

// reduceHeaderWhitespace edits header, and returns the original values of the fields that it has changed.
func reduceHeaderWhitespace(header http.Header) (originals http.Header) {
	originals = http.Header{}
	for name, values := range header {
		if len(values) != 1 {
			continue
		}
		if reduced := strings.Join(strings.Fields(values[0]), " "); reduced != values[0] {
			originals[name], header[name] = values, []string{reduced}
		}
	}
	return originals
}
