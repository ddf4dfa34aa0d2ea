package metaclient

import "time"

// Requester is the S3 client on whose behalf a command is committed (invariant I6).
type Requester interface {
	// CheckConnected fails if the client may have left. It is called on another goroutine, possibly
	// after the commit has returned, and must not block.
	CheckConnected() error
	// GetTiming describes the request as far as it has been read. It is safe for concurrent use.
	GetTiming() RequestTiming
}

// RequestTiming locates a request on the gateway's monotonic clock.
type RequestTiming struct {
	// ArrivedAt is a time by which the client had begun to send the request.
	ArrivedAt time.Time
	// DelayStart is the earliest time from which the client may have waited for the store: the end
	// of the request, or earlier if the gateway left its bytes unread.
	DelayStart time.Time
	// SendingAt, if it follows ArrivedAt, is a time at which the client was certainly still sending, because more
	// bytes followed than buffers hold.
	SendingAt time.Time
	Signing   Signing
	// Silence is nil if the request followed the gateway's last bytes within MaxUndetectedDelay, or after a probe.
	Silence *Silence
	// probeRoundTrip is the duration by which a probe has advanced DelayStart past the end of the request.
	probeRoundTrip time.Duration
	// ConnectionID, unless zero, is shared by the requests of one connection, which are served in their order.
	ConnectionID uint64
	// BucketName is the bucket in the request's URL. Its commands have the ID that the name had after any delay.
	BucketName string
}

// BucketRequester adds a BucketName to the timing of a Requester.
type BucketRequester struct {
	Requester
	BucketName string
}

// GetTiming implements Requester.
func (r BucketRequester) GetTiming() RequestTiming {
	timing := r.Requester.GetTiming()
	timing.BucketName = r.BucketName
	return timing
}

// NoRequester is the Requester of a command that no S3 client can abandon.
var NoRequester Requester = noRequester{}

type noRequester struct{}

func (noRequester) CheckConnected() error    { return nil }
func (noRequester) GetTiming() RequestTiming { return RequestTiming{} }
