package s3api

import (
	"bufio"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/proxy"
	"photostore/test/harness"
)

// startProxyForHandlers runs a shipped configuration in front of two handlers. A nil handler is a stopped
// gateway. The proxy's standard error is in the file "log".
func startProxyForHandlers(
	t *testing.T, program string, configure func(proxySetup) []string, handlers ...http.HandlerFunc,
) proxySetup {
	harness.SkipWithoutPrograms(t)
	t.Parallel()
	port := harness.ReservePorts(t)
	setup := proxySetup{
		t: t, directory: t.TempDir(),
		httpAddress: fmt.Sprintf("127.0.0.1:%d", port), httpsAddress: fmt.Sprintf("127.0.0.1:%d", port+1),
	}
	for _, handler := range handlers {
		address := fmt.Sprintf("127.0.0.1:%d", port+2)
		if handler != nil {
			gateway := httptest.NewServer(answerSelections(handler))
			t.Cleanup(gateway.Close)
			address = gateway.Listener.Addr().String()
		}
		setup.gatewayAddresses = append(setup.gatewayAddresses, address)
	}
	setup.writeFile("proxy.pem", generateCertificate(t))
	logFile, err := os.Create(filepath.Join(setup.directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	command := harness.NewCommand(t, nil, program, configure(setup)...)
	command.Stderr = logFile
	require.NoError(t, command.Start())
	setup.pid = command.Process.Pid
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	setup.waitForListener()
	return setup
}

func (s proxySetup) waitForListener() {
	harness.WaitUntil(s.t, func() error {
		connection, err := net.Dial("tcp", s.httpAddress)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// answerSelections keeps the requests with which nginx selects a gateway from handler.
func answerSelections(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Header[proxy.SelectionHeader] == nil {
			handler(writer, request)
		}
	}
}

// generateCertificate returns a certificate and its key in PEM.
func generateCertificate(t *testing.T) string {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})) +
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
}

type proxyResponse struct {
	status    int
	body      string
	isClosing bool
}

// sendInOneWrite lets the proxy receive the body together with the header.
func (s proxySetup) sendInOneWrite(request string) proxyResponse {
	connection, err := net.Dial("tcp", s.httpAddress)
	require.NoError(s.t, err)
	defer connection.Close()
	require.NoError(s.t, connection.SetDeadline(time.Now().Add(30*time.Second)))
	_, err = io.WriteString(connection, request)
	require.NoError(s.t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return proxyResponse{response.StatusCode, string(body), response.Close}
}
