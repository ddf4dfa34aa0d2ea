package harness

import (
	"io"
	"net/http"
)

// SDKHTTPClient is an HTTP client for an AWS SDK client that does not retry.
//
// The SDK closes a request's body when the response begins, and the body's WriteTo then returns io.EOF as an
// error. net/http checks the body for surplus bytes through WriteTo, and closes the connection under the response
// if that check comes late. Read has no such error.
type SDKHTTPClient struct{ *http.Client }

// Do sends request with a body that has no WriteTo method.
func (c SDKHTTPClient) Do(request *http.Request) (*http.Response, error) {
	if _, hasWriteTo := request.Body.(io.WriterTo); hasWriteTo && request.Body != http.NoBody {
		request.Body = struct{ io.ReadCloser }{request.Body}
	}
	return c.Client.Do(request)
}
