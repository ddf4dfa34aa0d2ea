package s3

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/requestlog"
)

func TestOnlyTrustedProxiesNameTheClient(t *testing.T) {
	proxies := proxyList{netip.MustParsePrefix("10.0.0.0/24")}
	for _, test := range []struct {
		peer              string
		forwardedFor      []string
		protocol, address string
		isSecure          bool
	}{
		{"192.0.2.1:9", []string{"10.0.0.2"}, "https", "192.0.2.1", false},
		{"10.0.0.1:9", []string{"192.0.2.1"}, "HTTPS", "192.0.2.1", true},
		{"[::ffff:10.0.0.1]:9", []string{"[2001:db8::1]:443"}, "http", "2001:db8::1", false},
		{"10.0.0.1:9", []string{"198.51.100.1, 192.0.2.1", "10.0.0.2"}, "https, http", "192.0.2.1", false},
		{"10.0.0.1:9", []string{"198.51.100.1, unknown"}, "https", "invalid IP", true},
		{"10.0.0.1:9", nil, "", "10.0.0.1", false},
	} {
		header := http.Header{"X-Forwarded-For": test.forwardedFor, "X-Forwarded-Proto": {test.protocol}}
		address, isSecure := proxies.findClient(&http.Request{RemoteAddr: test.peer, Header: header})
		require.Equal(t, test.address, address.String(), test)
		require.Equal(t, test.isSecure, isSecure, test)
	}
}

func TestListedProxiesDecideWhoseAddressNamesAHost(t *testing.T) {
	listed := proxyList{netip.MustParsePrefix("10.0.0.0/24")}
	for _, test := range []struct {
		proxies                  proxyList
		peer, forwardedFor, host string
	}{
		{listed, "192.0.2.1:9", "198.51.100.1", "192.0.2.1"},
		{listed, "10.0.0.1:9", "198.51.100.1, 192.0.2.1", "192.0.2.1"},
		{listed, "10.0.0.2:9", "2001:db8::1", "2001:db8::1"},
		// Without a list, two proxies still yield the same host, and the one that a gateway with a list finds.
		{nil, "10.0.0.1:9", "2001:db8::1", "2001:db8::1"},
		{nil, "10.0.0.2:9", "2001:db8::1", "2001:db8::1"},
		{nil, "192.0.2.1:9", "", "192.0.2.1"},
	} {
		request := &http.Request{RemoteAddr: test.peer, Header: http.Header{"X-Forwarded-For": {test.forwardedFor}}}
		require.Equal(t, test.host, test.proxies.identifyHost(request), test)
	}
}

func TestRequestLogNamesOnlyAClientThatATrustedProxyVouchesFor(t *testing.T) {
	listed := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}
	for _, test := range []struct {
		proxies        []netip.Prefix
		peer, expected string
	}{
		{listed, "10.0.0.1:9", `"client":"10.0.0.1:9","forwarded_for":"192.0.2.1",`},
		{listed, "192.0.2.9:9", `"client":"192.0.2.9:9","duration_ms"`},
		{nil, "192.0.2.9:9", `"client":"192.0.2.9:9","unverified_forwarded_for":"198.51.100.1, 192.0.2.1",`},
	} {
		var output strings.Builder
		log := requestlog.New(&output, "gateway-1", slog.New(slog.DiscardHandler), nil)
		logged := httptest.NewRequest(http.MethodPut, "/photos/photo", nil)
		logged.RemoteAddr, logged.Header["X-Forwarded-For"] = test.peer, []string{"198.51.100.1, 192.0.2.1"}
		handler := NewHandler(Config{TrustedProxies: test.proxies, RequestLog: log})
		handler.logRequest(&request{Request: logged}, time.Now(), nil)
		log.Close()
		require.Contains(t, output.String(), test.expected)
	}
}
