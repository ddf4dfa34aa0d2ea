package telemetry

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// TokenParameter is the query parameter of /metrics that has the token.
const TokenParameter = "token"

// confidentialLabels have the names of buckets and access keys as their values.
var confidentialLabels = []string{"bucket", "access_key"}

// requireTokenForNames answers a request without a valid token with a pseudonym for each value of confidentialLabels.
// A pseudonym is the same on every node, so sums and alerts still work.
func requireTokenForNames(named http.Handler, gatherer prometheus.Gatherer, getTokens func() []string) http.Handler {
	pseudonymous := newMetricsHandler(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := gatherer.Gather()
		replaceNames(families, getTokens()[0])
		return families, err
	}))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sent, handler := []byte(request.URL.Query().Get(TokenParameter)), pseudonymous
		isSent := func(token string) bool { return hmac.Equal(sent, []byte(token)) }
		if len(sent) > 0 && slices.ContainsFunc(getTokens(), isSent) {
			handler = named
		}
		handler.ServeHTTP(writer, request)
	})
}

func replaceNames(families []*dto.MetricFamily, key string) {
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			metric.Label = slices.Clone(metric.GetLabel()) // The collector shares its labels with every scrape.
			for index, label := range metric.GetLabel() {
				if label.GetValue() != "" && slices.Contains(confidentialLabels, label.GetName()) {
					mac := hmac.New(sha256.New, []byte(key))
					mac.Write([]byte(label.GetValue()))
					pseudonym := "hidden-" + hex.EncodeToString(mac.Sum(nil)[:8])
					metric.Label[index] = &dto.LabelPair{Name: new(label.GetName()), Value: &pseudonym}
				}
			}
		}
	}
}
