package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/cluster/rpc"
	"photostore/internal/gateway/objects"
)

// The defaults of a Config.
const (
	DefaultMemoryBytes = 2 << 30
	DefaultSpoolBytes  = 64 << 30
)

const (
	// MinMemoryBytes is the smallest budget that DivideMemory accepts.
	MinMemoryBytes = 512 << 20
	// connectionBytes is the memory of a connection with a slow transfer: its read buffer, its
	// goroutine's stack and one spool block.
	connectionBytes = 48 << 10
	// recordBufferBytes is added once an HTTPS connection receives a large body: crypto/tls then
	// grows its input buffer, and never shrinks it.
	recordBufferBytes = 40 << 10
	// cachedDocumentDivisor limits the cached settings of buckets, without their parsed forms, to a share of
	// MemoryBudget.otherBytes.
	cachedDocumentDivisor = 4
	// reconstructionDivisor does the same for the fragments from which reads decode blobs.
	reconstructionDivisor = 2
	// maxCollectorCredit covers 2,048 busy connections.
	maxCollectorCredit = 128 << 20

	// The default of Config.MaxRequests is requestsPerCore for each core, up to maxDefaultRequests.
	// That fills the batches, and bounds the time that an admitted request waits for the CPU.
	requestsPerCore    = 128
	maxDefaultRequests = 1024
)

// Config configures a gateway.
type Config struct {
	Name string
	// ListenAddress serves HTTP, and TLSListenAddress HTTPS. One of them may be empty.
	ListenAddress    string
	TLSListenAddress string
	// MonitorAddress is only reported in the status.
	MonitorAddress string
	// TLSCertificateFile and TLSKeyFile are in PEM format. They are reloaded when they change.
	TLSCertificateFile string
	TLSKeyFile         string
	// Zone, unless empty, is the zone whose replicas reads prefer.
	Zone string
	// Domain, unless empty, enables virtual-host URLs of the form BUCKET.Domain.
	Domain string
	// TrustedProxies has the networks whose X-Forwarded-For and X-Forwarded-Proto are trusted.
	TrustedProxies []netip.Prefix
	// RefusesVersion2URLs is that of sigv4.Verifier.
	RefusesVersion2URLs bool

	// RequestLog receives a JSON line for every mutation and, if LogsReads is set, every other request.
	RequestLog io.Writer
	LogsReads  bool

	MetaAddresses []string
	Credentials   *rpc.Credentials

	Memory MemoryBudget
	// MaxRequests bounds the reads, and separately the writes, that use the CPU or wait for the index.
	// Zero selects the default for the number of cores.
	MaxRequests int
	// SpoolDirectory holds the bytes of slow clients. Empty means os.TempDir,
	// and no spool if that is unusable. SpoolBytes bounds them, and zero turns the spool off.
	SpoolDirectory string
	SpoolBytes     int64
	// DrainDelay is how long a stopping gateway reports that it is not ready and still accepts
	// connections, so that a load balancer can remove it first.
	DrainDelay time.Duration

	Logger *slog.Logger
	// Metrics and SetReadinessCheck may be nil.
	Metrics           prometheus.Registerer
	SetReadinessCheck func(func() error)
}

func (c *Config) applyDefaults() error {
	c.MaxRequests = cmp.Or(c.MaxRequests, min(requestsPerCore*runtime.GOMAXPROCS(0), maxDefaultRequests))
	hasTLS := c.TLSListenAddress != ""
	switch {
	case c.ListenAddress == "" && !hasTLS:
		return errors.New("the gateway needs an HTTP or an HTTPS listen address")
	case hasTLS != (c.TLSCertificateFile != "") || hasTLS != (c.TLSKeyFile != ""):
		return errors.New("HTTPS needs all three of a listen address, a certificate file and a key file")
	case c.Memory.TransferBytes < objects.MinMemoryBytes:
		return fmt.Errorf("the transfer memory of %d bytes is below the minimum of %d",
			c.Memory.TransferBytes, objects.MinMemoryBytes)
	case c.MaxRequests <= 0 || c.Memory.MaxConnections <= 0:
		return fmt.Errorf("the limits of %d requests and %d connections must be positive",
			c.MaxRequests, c.Memory.MaxConnections)
	}
	return nil
}

// MemoryBudget divides the memory of a gateway process among its uses (invariant I9).
type MemoryBudget struct {
	// CacheBytes bounds the blob cache. Zero turns it off.
	CacheBytes int64
	// TransferBytes bounds the blobs in transfer.
	TransferBytes int64
	// MaxConnections bounds the client connections, which take connectionBytes each. One that
	// also takes recordBufferBytes counts for that much more.
	MaxConnections int
	// otherBytes is for request documents, metadata, calls to other nodes and the Go runtime.
	otherBytes int64
}

// DivideMemory returns the default budget for totalBytes.
func DivideMemory(totalBytes int64) (MemoryBudget, error) {
	if totalBytes < MinMemoryBytes {
		return MemoryBudget{}, fmt.Errorf("the memory of %d bytes is below the minimum of %d",
			totalBytes, MinMemoryBytes)
	}
	eighth := totalBytes / 8
	return MemoryBudget{
		CacheBytes: 2 * eighth, TransferBytes: 2 * eighth,
		MaxConnections: int(3 * eighth / connectionBytes), otherBytes: eighth,
	}, nil
}

// GetTotalBytes returns the sum of all uses.
func (b MemoryBudget) GetTotalBytes() int64 {
	return b.CacheBytes + b.TransferBytes + int64(b.MaxConnections)*connectionBytes + b.otherBytes
}

// GCPercent is the value for debug.SetGCPercent. It lets garbage use the part of the budget that
// nothing else does, since each collection delays requests. GetRuntimeLimit bounds the sum.
const GCPercent = 400

// GetRuntimeLimit returns the value for debug.SetMemoryLimit, without which garbage would exceed
// the budget. The rest of the total is for the program's code and the runtime's overshoot.
func (b MemoryBudget) GetRuntimeLimit() int64 { return b.GetTotalBytes() / 16 * 15 }

// GetCollectorCredit returns the value for gccredit.Reserve. At the default memory it covers the default MaxRequests.
// Those bytes count against GetRuntimeLimit.
func (b MemoryBudget) GetCollectorCredit() int64 { return min(b.otherBytes/4, maxCollectorCredit) }
