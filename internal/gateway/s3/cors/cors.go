// Package cors parses a bucket's CORS configuration and computes the response headers from it.
package cors

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/s3/xmldoc"
)

// The limits of a configuration, as in S3.
const (
	MaxSize      = 64 << 10
	maxRuleCount = 100
)

// Configuration is a parsed CORS configuration. The zero value allows no origin.
type Configuration struct {
	XMLName xml.Name            `xml:"CORSConfiguration"`
	Rules   []rule              `xml:"CORSRule"`
	Other   *xmldoc.Unsupported `xml:",any"`
}

type rule struct {
	ID             string              `xml:"ID"`
	Origins        []string            `xml:"AllowedOrigin"`
	Methods        []string            `xml:"AllowedMethod"`
	Headers        []string            `xml:"AllowedHeader"`
	ExposedHeaders []string            `xml:"ExposeHeader"`
	MaxAgeSeconds  *uint32             `xml:"MaxAgeSeconds"`
	Other          *xmldoc.Unsupported `xml:",any"`
}

// Parse validates a CORS configuration.
func Parse(data []byte) (Configuration, error) {
	var configuration Configuration
	if err := xmldoc.Parse(data, &configuration); err != nil {
		return Configuration{}, err
	}
	if count := len(configuration.Rules); count == 0 || count > maxRuleCount {
		return Configuration{}, model.Errorf(apierror.MalformedXML,
			"a CORS configuration needs 1 to %d rules, not %d", maxRuleCount, count)
	}
	for _, entry := range configuration.Rules {
		if err := entry.validate(); err != nil {
			return Configuration{}, err
		}
	}
	return configuration, nil
}

// Load decodes a configuration that was validated when it was stored. Empty data allows no origin.
func Load(data []byte) (configuration Configuration) {
	if xml.Unmarshal(data, &configuration) != nil {
		return Configuration{}
	}
	return configuration
}

func (r *rule) validate() error {
	if len(r.Origins) == 0 || len(r.Methods) == 0 {
		return model.Errorf(apierror.MalformedXML, "a CORSRule needs AllowedOrigin and AllowedMethod")
	}
	validMethods := []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}
	for _, method := range r.Methods {
		if !slices.Contains(validMethods, method) {
			return model.Errorf(model.CodeInvalidRequest,
				"AllowedMethod %.64q is not GET, HEAD, PUT, POST or DELETE", method)
		}
	}
	for _, pattern := range slices.Concat(r.Origins, r.Headers) {
		if strings.Count(pattern, "*") > 1 || strings.Contains(pattern, "?") {
			return model.Errorf(model.CodeInvalidRequest,
				"the origin or header %.200q may contain one * and no other wildcard", pattern)
		}
	}
	return nil
}

// SetHeaders adds the headers of the first rule that allows a request, and reports whether one does.
// requestedHeaders is the Access-Control-Request-Headers of a preflight request.
func (c *Configuration) SetHeaders(response http.Header, origin, method, requestedHeaders string) bool {
	if len(c.Rules) == 0 {
		return false
	}
	// Responses without the allow headers vary too, or a cache would serve them to an allowed origin.
	response["Vary"] = []string{"Origin, Access-Control-Request-Headers, Access-Control-Request-Method"}
	if origin == "" {
		return false
	}
	headers := strings.Fields(strings.ReplaceAll(strings.ToLower(requestedHeaders), ",", " "))
	for _, entry := range c.Rules {
		if entry.allowsRequest(origin, method, headers) {
			entry.setHeaders(response, origin, headers)
			return true
		}
	}
	return false
}

func (r *rule) allowsRequest(origin, method string, headers []string) bool {
	return slices.Contains(r.Methods, method) && matchAnyPattern(r.Origins, strings.ToLower(origin)) &&
		!slices.ContainsFunc(headers, func(header string) bool { return !matchAnyPattern(r.Headers, header) })
}

func matchAnyPattern(patterns []string, lowerCaseText string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		return policy.MatchPattern(strings.ToLower(pattern), lowerCaseText)
	})
}

func (r *rule) setHeaders(response http.Header, origin string, headers []string) {
	if slices.Contains(r.Origins, "*") {
		response.Set("Access-Control-Allow-Origin", "*")
	} else {
		response.Set("Access-Control-Allow-Origin", origin)
		response.Set("Access-Control-Allow-Credentials", "true")
	}
	response.Set("Access-Control-Allow-Methods", strings.Join(r.Methods, ", "))
	if len(headers) > 0 {
		response.Set("Access-Control-Allow-Headers", strings.Join(headers, ", "))
	}
	if len(r.ExposedHeaders) > 0 {
		response.Set("Access-Control-Expose-Headers", strings.Join(r.ExposedHeaders, ", "))
	}
	if r.MaxAgeSeconds != nil {
		response.Set("Access-Control-Max-Age", strconv.FormatUint(uint64(*r.MaxAgeSeconds), 10))
	}
}
