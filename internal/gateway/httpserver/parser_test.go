package httpserver

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var usualRequests = []string{
	"GET /photos/a/b.jpg HTTP/1.1\r\nHost: s3.test:9000\r\nX-Amz-Date: 20270101T000000Z\r\nAuthorization: " +
		"AWS4-HMAC-SHA256 x\r\n\r\n",
	"GET /photos/a%20b+%C3%A4?X-Amz-Signature=ab%2F&x HTTP/1.1\r\nhost: test\r\nconnection: keep-alive\r\nPragma: " +
		"no-cache\r\n\r\nGET",
	"PUT /photos/a HTTP/1.1\r\nHost: test\r\ncontent-length: 3\r\nx-amz-meta-name:  \xc3\xa4 \r\nConnection: " +
		"close\r\n\r\nonetwo",
	"PUT //a? HTTP/1.1\r\nHost: test\r\nContent-Length: 9\r\nExpect: 100-continue\r\nEmpty:\r\n\r\nshort",
}

var unusualRequests = []string{
	"GET / HTTP/1.0\r\nHost: test\r\n\r\n",
	"GET http://other/ HTTP/1.1\r\nHost: test\r\n\r\n",
	"GET /%zz HTTP/1.1\r\nHost: test\r\n\r\n",
	"GET / HTTP/1.1\r\n\r\n",
	"GET / HTTP/1.1\r\nHost:\r\nHost: test\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: test\r\nA: b\r\n c\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: test\nA: b\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: test\r\nA: bbbbbbbbbbbb\x7fbbbbbbbbbbbb\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: test\r\nConnection: a, close\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length : 1\r\n\r\n1",
	"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: +1\r\n\r\n1",
	"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\ncontent-length: 2\r\n\r\n12",
	"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n",
}

// parseText returns a nil request if the parser leaves text to net/http.
func parseText(reused *parser, text string) (*http.Request, *bufio.Reader) {
	header, body, isComplete := strings.Cut(text, "\r\n\r\n")
	if !isComplete {
		return nil, nil
	}
	reader := bufio.NewReader(strings.NewReader(body))
	return reused.parseRequest(header+"\r\n", reader), reader
}

func TestParserAcceptsOnlyUsualRequests(t *testing.T) {
	var reused parser
	for _, text := range usualRequests {
		request, _ := parseText(&reused, text)
		require.NotNil(t, request, text)
	}
	for _, text := range unusualRequests {
		request, _ := parseText(&reused, text)
		require.Nil(t, request, text)
	}
}

func TestFindControlCharacterFindsEveryByteAtEveryIndex(t *testing.T) {
	for _, filler := range []string{" ", "~", "\x80", "\xff"} {
		for index := range 20 {
			for character := range 256 {
				text := []byte(strings.Repeat(filler, 20))
				text[index] = byte(character)
				expected := len(text)
				if character < ' ' || character == 0x7f {
					expected = index
				}
				require.Equal(t, expected, findControlCharacter(string(text)), "%q", text)
			}
		}
	}
}

func FuzzParserAgreesWithNetHTTP(f *testing.F) {
	for _, text := range append(usualRequests, unusualRequests...) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		// Nothing of the previous request may remain.
		var reused parser
		parseText(&reused, usualRequests[2])
		actual, actualReader := parseText(&reused, text)
		if actual == nil {
			return
		}
		expectedReader := bufio.NewReader(strings.NewReader(text))
		expected, err := http.ReadRequest(expectedReader)
		require.NoError(t, err)
		require.NoError(t, restoreHeader(expected, []byte(text)))

		require.Equal(t, expected.Body == http.NoBody, actual.Body == http.NoBody)
		for _, pair := range [][2]io.Reader{{expected.Body, actual.Body}, {expectedReader, actualReader}} {
			expectedBytes, expectedErr := io.ReadAll(pair[0])
			actualBytes, actualErr := io.ReadAll(pair[1])
			require.Equal(t, expectedErr, actualErr)
			require.Equal(t, expectedBytes, actualBytes)
		}
		expected.Body, actual.Body = nil, nil
		require.Equal(t, expected, actual)
	})
}
