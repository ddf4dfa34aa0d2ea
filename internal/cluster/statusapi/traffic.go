package statusapi

// Traffic describes the S3 requests of the last few seconds. Reads are GET and HEAD requests, and
// writes are all others.
type Traffic struct {
	Reads  RequestRates `json:"reads"`
	Writes RequestRates `json:"writes"`
	// ErrorsPerSecond counts the responses with a status of 500 or above.
	ErrorsPerSecond        float64 `json:"errors_per_second"`
	ReceivedBytesPerSecond float64 `json:"received_bytes_per_second"`
	SentBytesPerSecond     float64 `json:"sent_bytes_per_second"`
}

// RequestRates describes one class of requests. The percentiles are estimates from histogram buckets.
type RequestRates struct {
	PerSecond       float64 `json:"per_second"`
	ErrorsPerSecond float64 `json:"errors_per_second"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
}

// KeyTraffic describes the requests of one access key and its sessions in the last few seconds.
type KeyTraffic struct {
	// AccessKeyID may also be a role, "(anonymous)", "(unverified)" or "(other)".
	AccessKeyID            string  `json:"access_key_id"`
	RequestsPerSecond      float64 `json:"requests_per_second"`
	ReceivedBytesPerSecond float64 `json:"received_bytes_per_second"`
	SentBytesPerSecond     float64 `json:"sent_bytes_per_second"`
}

// AddGateway adds the rates of one gateway. Each percentile becomes that of the slowest gateway.
func (t *Traffic) AddGateway(gateway Traffic) {
	t.Reads.addGateway(gateway.Reads)
	t.Writes.addGateway(gateway.Writes)
	t.ErrorsPerSecond += gateway.ErrorsPerSecond
	t.ReceivedBytesPerSecond += gateway.ReceivedBytesPerSecond
	t.SentBytesPerSecond += gateway.SentBytesPerSecond
}

func (r *RequestRates) addGateway(gateway RequestRates) {
	r.PerSecond += gateway.PerSecond
	r.ErrorsPerSecond += gateway.ErrorsPerSecond
	r.P50Milliseconds = max(r.P50Milliseconds, gateway.P50Milliseconds)
	r.P99Milliseconds = max(r.P99Milliseconds, gateway.P99Milliseconds)
}
