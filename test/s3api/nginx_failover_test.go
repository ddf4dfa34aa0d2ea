package s3api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/proxy"
	"photostore/test/harness"
)

const plainRead = "GET /photos/a//%2F/../b?x HTTP/1.1\r\nHost: proxy\r\n\r\n"

// startNamedGateway returns the address of a server that answers with name and the request's target.
func startNamedGateway(t *testing.T, name string, isReady bool) string {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isReady && request.Header[proxy.ReadinessHeader] != nil {
			panic(http.ErrAbortHandler)
		}
		_, err := io.Copy(io.Discard, request.Body)
		assert.NoError(t, err)
		fmt.Fprint(writer, name, " ", request.RequestURI)
	}))
	t.Cleanup(gateway.Close)
	return gateway.Listener.Addr().String()
}

func TestNginxUsesAnUnreadyGatewayOnlyIfNoneIsReady(t *testing.T) {
	for secondName, isSecondReady := range map[string]bool{"ready": true, "unready": false} {
		t.Run(secondName, func(t *testing.T) {
			setup := startProxyForHandlers(t, "nginx", func(setup proxySetup) []string {
				setup.gatewayAddresses = []string{
					startNamedGateway(t, "unready", false), startNamedGateway(t, secondName, isSecondReady),
				}
				return setup.configureNginxWith(map[string]string{"_timeout 500ms": "_timeout 1m"})
			})
			for _, request := range append(listWrites("/photos/a//%2F/../b?x"), plainRead) {
				for range 2 {
					require.Equal(t, secondName+" /photos/a//%2F/../b?x", setup.sendInOneWrite(request).body)
				}
			}
		})
	}
}

func TestNginxRepeatsAReadThatAPausedGatewayHolds(t *testing.T) {
	holdRequest := func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }
	setup := startProxyForHandlers(t, "nginx", proxySetup.configureNginx,
		holdRequest, func(http.ResponseWriter, *http.Request) {})
	for range 2 {
		require.Equal(t, http.StatusOK, setup.sendInOneWrite(plainRead).status)
	}
}

// Nothing asks the gateway for its health.
func TestGatewayNoticesThatItIsCutOff(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	waitForReadiness := func(expected bool) {
		harness.WaitUntil(t, func() error {
			request := newUnsignedRequest(t, "GET", c.endpoint+"/-/ready", "")
			request.Header.Set(proxy.SelectionHeader, "1")
			request.Header.Set(proxy.ReadinessHeader, "1")
			response, err := c.httpClient.Do(request)
			if err == nil {
				err = response.Body.Close()
			}
			if (err == nil) != expected {
				return errors.Join(fmt.Errorf("the readiness is %v, expected %v", err == nil, expected), err)
			}
			return nil
		})
	}
	c.cluster.Kill("meta-1", "meta-2")
	waitForReadiness(false)
	c.cluster.Start("meta-1")
	waitForReadiness(true)
}
