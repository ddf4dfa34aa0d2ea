package s3api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/proxy"
)

func TestProxyReportsTheSilenceOfItsClient(t *testing.T) {
	const silence = 600 * time.Millisecond
	for program, configure := range map[string]func(proxySetup) []string{
		"nginx": proxySetup.configureNginx, "haproxy": proxySetup.configureHAProxy,
	} {
		t.Run(program, func(t *testing.T) {
			echoLink := func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("Echo", request.Header.Get(proxy.ClientLinkHeader))
			}
			setup := startProxyForHandlers(t, program, configure, echoLink, echoLink)
			connection, err := net.Dial("tcp", setup.httpAddress)
			require.NoError(t, err)
			defer connection.Close()
			sendDelete := func() proxy.ClientLink {
				_, err := io.WriteString(connection, fmt.Sprintf(
					"DELETE /photos/key HTTP/1.1\r\nHost: proxy\r\n%s: 1ms 1s\r\n\r\n", proxy.ClientLinkHeader))
				require.NoError(t, err)
				response, err := http.ReadResponse(bufio.NewReader(connection), nil)
				require.NoError(t, err)
				defer response.Body.Close()
				return proxy.ParseClientLink(response.Header.Get("Echo"))
			}
			sendDelete()
			setup.sendInOneWrite("GET / HTTP/1.1\r\n\r\n") // The proxy has then finished the first request.
			time.Sleep(silence)
			link := sendDelete()
			require.Greater(t, link.IdleTime, silence/2)
			require.True(t, link.RoundTrip > 0 && link.RoundTrip < time.Second, link.RoundTrip)
		})
	}
}
