package s3api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/proxy"
	"photostore/test/harness"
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

// Invariant I6. A request that is sent long after its date, on a connection that stays open, is what a proxy receives
// if a closed socket retransmits it and every FIN is lost.
func TestRetransmittedWriteBehindAProxyUndoesNoLaterOne(t *testing.T) {
	const outageTime, upload = 1500 * time.Millisecond, "Content-Length: 100000"
	body := strings.Repeat("a", 100_000)
	for program, configure := range map[string]func(proxySetup) []string{
		"nginx": proxySetup.configureNginx, "haproxy": proxySetup.configureHAProxy,
	} {
		t.Run(program, func(t *testing.T) {
			var c client
			setup := startProxyForHandlers(t, program, func(setup proxySetup) []string {
				c = startEnvironment(t, 0).newClient(t, "http")
				address := strings.TrimPrefix(c.endpoint, "http://")
				setup.gatewayAddresses = []string{address, address}
				return configure(setup)
			})
			// earlyPart precedes the outage, and latePart follows it.
			sendAcrossOutage := func(earlyPart, latePart string, isKeyChanged bool) (status int, isClosing bool) {
				connection, err := net.Dial("tcp", setup.httpAddress)
				require.NoError(t, err)
				defer connection.Close()
				reader := bufio.NewReader(connection)
				exchange := func(text string) (int, bool) {
					_, err := io.WriteString(connection, text)
					require.NoError(t, err)
					response, err := http.ReadResponse(reader, nil)
					require.NoError(t, err)
					require.NoError(t, response.Body.Close())
					return response.StatusCode, response.Close
				}
				exchange("GET /-/ready HTTP/1.1\r\nHost: proxy\r\n\r\n")
				_, err = io.WriteString(connection, earlyPart)
				require.NoError(t, err)
				time.Sleep(outageTime)
				if isKeyChanged {
					c.send("PUT", "key", "new").expectStatus(200)
				}
				return exchange(latePart)
			}
			deletion := c.formatRequestHeader("DELETE", "Content-Length: 0")
			for _, parts := range [][2]string{
				{"", deletion},
				{"", c.formatRequestHeader("PUT", "Content-Length: 3") + "old"},
				{c.formatRequestHeader("PUT", upload) + body[1:], body[:1]},
			} {
				status, isClosing := sendAcrossOutage(parts[0], parts[1], true)
				require.Equal(t, http.StatusServiceUnavailable, status)
				require.True(t, isClosing)
				c.send("GET", "key", "").expectBody("new")
			}
			// A starved proxy or gateway may take either request for a delayed one.
			for _, sendDelete := range []func() int{
				func() int { return setup.sendInOneWrite(deletion).status },
				func() int {
					status, _ := sendAcrossOutage("", deletion, false)
					return status
				},
			} {
				c.send("PUT", "key", "new").expectStatus(200)
				harness.WaitUntil(t, func() error {
					if status := sendDelete(); status != http.StatusNoContent {
						return fmt.Errorf("the status of a live DELETE is %d, expected 204", status)
					}
					return nil
				})
			}
		})
	}
}
