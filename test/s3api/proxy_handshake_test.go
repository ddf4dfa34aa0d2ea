package s3api

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A saturated nginx takes longer than its proxy_connect_timeout of 500 ms for the handshake with every gateway.
func TestNginxSendsASmallWriteAfterSlowTLSHandshakes(t *testing.T) {
	proxy := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
		gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		gateway.TLS = &tls.Config{VerifyConnection: func(tls.ConnectionState) error {
			time.Sleep(700 * time.Millisecond)
			return nil
		}}
		gateway.StartTLS()
		t.Cleanup(gateway.Close)
		setup.gatewayAddresses = []string{gateway.Listener.Addr().String(), gateway.Listener.Addr().String()}
		arguments := setup.configureNginx()
		text, err := os.ReadFile(filepath.Join(setup.directory, "photostore.conf"))
		require.NoError(t, err)
		setup.writeFile("photostore.conf", strings.ReplaceAll(string(text), "proxy_pass http:", "proxy_pass https:"))
		return arguments
	})
	response := proxy.sendInOneWrite("PUT /photos/a HTTP/1.1\r\nHost: gateway\r\nContent-Length: 2\r\n\r\nab")
	require.Equal(t, http.StatusOK, response.status, response.body)
}
