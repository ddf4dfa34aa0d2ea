package cors

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

const testConfiguration = `<CORSConfiguration>
<CORSRule><AllowedOrigin>https://*.example.com</AllowedOrigin><AllowedMethod>PUT</AllowedMethod><AllowedHeader>X-Amz-*</AllowedHeader></CORSRule>
<CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule>
</CORSConfiguration>`

func TestFirstMatchingRuleSetsHeaders(t *testing.T) {
	configuration, err := Parse([]byte(testConfiguration))
	require.NoError(t, err)
	for _, request := range []struct{ origin, method, headers, expectedOrigin string }{
		{"https://app.example.com", "PUT", "x-amz-acl, X-Amz-Meta-A", "https://app.example.com"},
		{"https://app.example.com", "PUT", "x-amz-acl, content-type", ""},
		{"https://app.example.com.example.org", "PUT", "", ""},
		{"https://example.org", "GET", "", "*"},
		{"", "GET", "", ""},
	} {
		response := http.Header{}
		isAllowed := configuration.SetHeaders(response, request.origin, request.method, request.headers)
		require.Equal(t, request.expectedOrigin != "", isAllowed, request)
		require.Equal(t, request.expectedOrigin, response.Get("Access-Control-Allow-Origin"), request)
		require.Contains(t, response.Get("Vary"), "Origin")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(testConfiguration))
	f.Fuzz(func(t *testing.T, data []byte) {
		configuration, err := Parse(data)
		require.NotEqual(t, model.CodeInternal, model.CodeOf(err))
		require.Equal(t, err != nil, len(configuration.Rules) == 0)
	})
}
