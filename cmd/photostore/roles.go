package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"photostore/internal/base/descriptors"
	"photostore/internal/base/gccredit"
	"photostore/internal/base/hugepages"
	"photostore/internal/base/telemetry"
	"photostore/internal/base/timerslack"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/data/datanode"
	"photostore/internal/gateway"
	"photostore/internal/gateway/requestlog"
	"photostore/internal/meta/logchain"
	"photostore/internal/meta/metanode"
)

// nodeFlags are common to the three roles.
type nodeFlags struct {
	Name          string     `env:"PHOTOSTORE_NAME" help:"Name in status and logs. The default is the host name, followed by the name of the directory or the role. A data node adds a hash of its path."`
	MonitorListen string     `default:"127.0.0.1:0" env:"PHOTOSTORE_MONITOR_LISTEN" help:"Address of /metrics, /livez and /readyz. Port 0 selects a free port, which the log names."`
	Pprof         bool       `help:"Serve /debug/pprof/ even if --monitor-listen is not a loopback address. Profiles are expensive and unauthenticated, so use it only to profile on a trusted network."`
	LogLevel      slog.Level `default:"info" help:"One of debug, info, warn and error."`
	JSON          bool       `name:"json" help:"Write logs as JSON lines instead of key=value text."`
}

// nodeEnvironment is what a running node gets from its process.
type nodeEnvironment struct {
	name        string
	hostName    string
	logger      *slog.Logger
	credentials *rpc.Credentials
	telemetry   *telemetry.Server
}

func (f *nodeFlags) runNode(secret secretFlags, nameSuffix string, run func(nodeEnvironment) error) (err error) {
	// A node outlives the reader of its log. By default, its next log line would end it with SIGPIPE.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	descriptors.ReserveTable()
	timerslack.RaiseSlack()
	hugepages.CollapseCode()
	var node nodeEnvironment
	node.hostName, err = os.Hostname()
	if err != nil {
		return err
	}
	node.name = cmp.Or(f.Name, node.hostName+"-"+nameSuffix)
	node.logger = f.newLogger(node.name)
	node.credentials, err = secret.loadWatchedCredentials(node.logger)
	if err != nil {
		return err
	}
	if node.credentials.IsReadOnly() {
		return fmt.Errorf("%s holds a read-only credential, and a node needs the cluster secret", secret.SecretFile)
	}
	node.telemetry, err = telemetry.Start(f.MonitorListen, f.Pprof, node.credentials.DeriveMetricsTokens)
	if err != nil {
		return err
	}
	defer node.telemetry.Close()
	registerBuildMetric(node.telemetry.Registry)
	node.logger.Info("starting", "version", formatVersion(),
		"pid", os.Getpid(), "monitor_address", node.telemetry.Address.String())
	if err := run(node); err != nil {
		return err
	}
	node.logger.Info("stopped")
	return nil
}

type metaCommand struct {
	Dir       string   `required:"" type:"path" help:"Directory of the index and the Raft log."`
	Listen    string   `required:"" env:"PHOTOSTORE_LISTEN" placeholder:"HOST:PORT" help:"Address for calls from other nodes."`
	Advertise string   `env:"PHOTOSTORE_ADVERTISE" placeholder:"HOST:PORT" help:"Address at which other nodes reach this one. The default is --listen."`
	Memory    byteSize `default:"${default_meta_memory}" help:"Most memory of the process. A large index also needs the page cache."`
	CacheSize byteSize `placeholder:"SIZE" help:"Size of the index's caches and write buffers. The default is up to half of --memory. A larger cache needs twice its size."`
	Reserve   byteSize `placeholder:"SIZE" help:"Free disk space below which new objects are refused. The default is 2% of the disk, from 512MiB to 16GiB."`

	ErasureInterval time.Duration `default:"24h" help:"Time between the passes that remove deleted keys and metadata from the files."`
	HoldFormat      model.Format  `env:"PHOTOSTORE_HOLD_FORMAT" placeholder:"N" help:"Keep the cluster in format N, so that the previous release can return, until photostore upgrade finalize."`
	domainFlags
	secretFlags
	nodeFlags
}

func (c *metaCommand) Run(ctx context.Context) error {
	if c.ErasureInterval <= 0 {
		return fmt.Errorf("--erasure-interval is %v, expected a positive duration", c.ErasureInterval)
	}
	if c.HoldFormat != 0 && (c.HoldFormat < model.OldestServedFormat || c.HoldFormat > model.NewestFormat) {
		return fmt.Errorf("--hold-format is %d, expected %d to %d",
			c.HoldFormat, model.OldestServedFormat, model.NewestFormat)
	}
	advertiseAddress := cmp.Or(c.Advertise, c.Listen)
	if err := checkAdvertisedAddress(advertiseAddress); err != nil {
		return err
	}
	return c.runNode(c.secretFlags, filepath.Base(c.Dir), func(node nodeEnvironment) error {
		// The heap stays at its limit by releasing single pages, which the kernel would refill.
		if err := hugepages.Disable(); err != nil {
			node.logger.Warn("cannot disable transparent huge pages, so the process may exceed --memory", "error", err)
		}
		metanode.ReserveProcessorsForDiskReads()
		return metanode.Run(ctx, metanode.Config{
			Name: node.name, Directory: c.Dir, ListenAddress: c.Listen, AdvertiseAddress: advertiseAddress,
			Credentials: node.credentials, CacheBytes: int64(c.CacheSize), ReserveBytes: uint64(c.Reserve),
			MemoryBytes: int64(c.Memory), SetHeapLimit: debug.SetMemoryLimit, ErasureInterval: c.ErasureInterval,
			NewBlobStore: func(client *metaclient.Client) logchain.BlobStore { return newObjectStore(client).writers },
			HeldFormat:   c.HoldFormat, Labels: c.getLabels(node.hostName), Logger: node.logger,
			Metrics: node.telemetry.Registry, SetReadinessCheck: node.telemetry.SetReadinessCheck,
			MonitorAddress: node.getMonitorAddress(advertiseAddress),
		})
	})
}

type dataCommand struct {
	Dir             string        `required:"" type:"path" help:"Directory of the blobs. Run one node for each disk."`
	Listen          string        `env:"PHOTOSTORE_LISTEN" placeholder:"HOST:PORT" help:"Address for calls from other nodes. The default is a free port on the interface that reaches --meta."`
	Advertise       string        `env:"PHOTOSTORE_ADVERTISE" placeholder:"HOST:PORT" help:"Address at which other nodes reach this one. The default is the listen address, or for a wildcard address the interface that reaches --meta."`
	Weight          uint32        `placeholder:"N" help:"Share of the data when the node first joins. The default is its capacity in GiB."`
	Capacity        byteSize      `placeholder:"SIZE" help:"Most bytes to store. The default is the size of the file system."`
	Memory          byteSize      `default:"${default_data_memory}" env:"PHOTOSTORE_DATA_MEMORY" help:"Most memory of the process, apart from 33 bytes for each stored blob."`
	FlashDir        string        `type:"path" env:"PHOTOSTORE_FLASH_DIR" placeholder:"DIR" help:"Directory on an SSD for a disposable cache of the disk. Each node needs its own."`
	FlashSize       byteSize      `env:"PHOTOSTORE_FLASH_SIZE" placeholder:"SIZE" help:"Most bytes to cache in --flash-dir."`
	FlashWriteLimit byteSize      `env:"PHOTOSTORE_FLASH_WRITE_LIMIT" placeholder:"SIZE" help:"Most bytes to write to --flash-dir in a day. The default is 1TiB."`
	LogDir          string        `type:"path" env:"PHOTOSTORE_LOG_DIR" placeholder:"DIR" help:"Durable directory on an SSD for new uploads and the recovery log, so that no write waits for the hard disk. Each node needs its own."`
	LogSize         byteSize      `env:"PHOTOSTORE_LOG_SIZE" placeholder:"SIZE" help:"Most bytes to store in --log-dir. The default is 1GiB."`
	ScrubInterval   time.Duration `default:"${default_scrub_interval}" help:"Time in which every stored byte is verified once."`
	domainFlags
	clusterFlags
	nodeFlags
}

func (c *dataCommand) Run(ctx context.Context) error {
	if err := c.completeAddresses(); err != nil {
		return err
	}
	return c.runNode(c.secretFlags, datanode.FormatDefaultNameSuffix(c.Dir), func(node nodeEnvironment) error {
		hugepages.AdviseHeap(int64(c.Memory))
		return datanode.Run(ctx, datanode.Config{
			Name: node.name, Directory: c.Dir, ListenAddress: c.Listen, AdvertiseAddress: c.Advertise,
			MetaAddresses: c.Meta, Credentials: node.credentials, MonitorAddress: node.getMonitorAddress(c.Meta...),
			Labels: c.getLabels(node.hostName), Weight: c.Weight,
			Flash: datanode.FlashConfig{
				Directory: c.FlashDir, SizeBytes: int64(c.FlashSize), WriteLimit: int64(c.FlashWriteLimit),
			},
			Log:           datanode.LogConfig{Directory: c.LogDir, SizeBytes: int64(c.LogSize)},
			CapacityBytes: int64(c.Capacity), ScrubInterval: c.ScrubInterval,
			MemoryBytes: int64(c.Memory), SetHeapLimit: debug.SetMemoryLimit,
			Logger: node.logger, Metrics: node.telemetry.Registry, SetReadinessCheck: node.telemetry.SetReadinessCheck,
		})
	})
}

type gatewayCommand struct {
	Listen         string        `default:":9000" env:"PHOTOSTORE_LISTEN" help:"Address for S3 over HTTP. Empty turns HTTP off."`
	TLSListen      string        `name:"tls-listen" placeholder:"HOST:PORT" help:"Address for S3 over HTTPS."`
	TLSCertificate string        `name:"tls-certificate" type:"existingfile" placeholder:"FILE" help:"PEM certificate chain. It is reloaded when it changes."`
	TLSKey         string        `name:"tls-key" type:"existingfile" placeholder:"FILE" help:"PEM private key."`
	Domain         string        `placeholder:"NAME,..." help:"Host names of the S3 endpoint. BUCKET.NAME then addresses a bucket."`
	TrustedProxy   []network     `env:"PHOTOSTORE_TRUSTED_PROXY" placeholder:"CIDR" help:"Addresses or networks of the load balancers whose X-Forwarded-For and X-Forwarded-Proto are trusted. Once one is listed, those of other peers are ignored."`
	RefuseV2URLs   bool          `name:"refuse-v2-urls" help:"Refuse presigned URLs with Signature Version 2, in which a user's text can become a further field. boto3 makes such URLs unless it has signature_version=s3v4."`
	Memory         byteSize      `default:"${default_gateway_memory}" help:"Memory of the process. It sets the defaults of the next three flags, which add to it or subtract from it."`
	CacheSize      *byteSize     `placeholder:"SIZE" help:"Size of the blob cache. 0 turns it off. The default is a quarter of --memory."`
	TransferMemory byteSize      `placeholder:"SIZE" help:"Memory for blobs in transfer. The default is a quarter of --memory."`
	MaxConnections int           `placeholder:"N" help:"Most client connections. The default is 8192 for each GiB of --memory."`
	MaxRequests    int           `placeholder:"N" help:"Most reads, and separately most writes, that use the CPU or wait for the index. The default is 128 for each core, up to 1,024."`
	SpoolDir       string        `placeholder:"DIR" help:"Directory on a disk for the encrypted bytes of slow clients. The default is $$TMPDIR or /var/tmp."`
	SpoolSize      byteSize      `default:"${default_spool_size}" help:"Most bytes in --spool-dir, and at most half of its free space. 0 turns spooling off."`
	RequestLog     string        `type:"path" env:"PHOTOSTORE_REQUEST_LOG" placeholder:"FILE" help:"File for the JSON log of every mutation and its access key. The default is standard output."`
	LogReads       bool          `help:"Also write reads to the request log. That costs about 250 bytes for each. Use it to know what a key has downloaded."`
	DrainDelay     time.Duration `default:"5s" help:"How long /readyz fails before the listeners close, so that a load balancer notices first."`
	zoneFlags
	clusterFlags
	nodeFlags
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	budget, err := gateway.DivideMemory(int64(c.Memory))
	if err != nil {
		return err
	}
	if c.CacheSize != nil {
		budget.CacheBytes = int64(*c.CacheSize)
	}
	budget.TransferBytes = cmp.Or(int64(c.TransferMemory), budget.TransferBytes)
	budget.MaxConnections = cmp.Or(c.MaxConnections, budget.MaxConnections)
	if os.Getenv("GOMEMLIMIT") == "" {
		hugepages.AdviseHeap(budget.GetRuntimeLimit())
		debug.SetMemoryLimit(budget.GetRuntimeLimit())
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gateway.GCPercent)
	}
	gccredit.Reserve(budget.GetCollectorCredit())
	return c.runNode(c.secretFlags, "gateway", func(node nodeEnvironment) error {
		var requestLog io.Writer = os.Stdout
		if c.RequestLog != "" {
			file, err := requestlog.OpenFile(c.RequestLog)
			if err != nil {
				return err
			}
			requestLog = file
		}
		return gateway.Run(ctx, gateway.Config{
			RequestLog: requestLog, LogsReads: c.LogReads, TrustedProxies: listPrefixes(c.TrustedProxy),
			Name: node.name, Zone: string(c.Zone), ListenAddress: c.Listen, Domain: c.Domain,
			TLSListenAddress: c.TLSListen, TLSCertificateFile: c.TLSCertificate, TLSKeyFile: c.TLSKey,
			MetaAddresses: c.Meta, Credentials: node.credentials, MonitorAddress: node.getMonitorAddress(c.Meta...),
			Memory: budget, SpoolDirectory: c.SpoolDir, SpoolBytes: int64(c.SpoolSize),
			MaxRequests: c.MaxRequests, DrainDelay: c.DrainDelay, RefusesVersion2URLs: c.RefuseV2URLs,
			Logger: node.logger, Metrics: node.telemetry.Registry, SetReadinessCheck: node.telemetry.SetReadinessCheck,
		})
	})
}
