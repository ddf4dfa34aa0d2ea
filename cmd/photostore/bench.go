package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"photostore/internal/base/descriptors"
	"photostore/internal/base/gccredit"
	"photostore/internal/base/textfile"
	"photostore/internal/ops/bench"
)

type benchCommand struct {
	Run   benchRunCommand   `cmd:"" default:"withargs" help:"Preload objects and send load (the default). Without --rate or --concurrency, search for the highest rate within the latency limits."`
	Merge benchMergeCommand `cmd:"" help:"Combine the JSON output of generators that ran with the same --start-at."`
}

func (*benchCommand) Help() string {
	return "`photostore bench run --help` lists the flags of a run, such as --rate and --mix. They also work " +
		"without `run`."
}

type benchTargetFlags struct {
	Endpoints        []string      `required:"" env:"S3_ENDPOINTS,AWS_ENDPOINT_URL" placeholder:"URL" help:"S3 endpoints, comma-separated. Requests go to them in turn."`
	LeastConnections bool          `help:"Send each request to the endpoint with the fewest in flight, as a load balancer would."`
	Bucket           string        `default:"photostore-bench" help:"Bucket to use. It is created if missing."`
	Region           string        `default:"us-east-1" env:"AWS_REGION" help:"Region to sign for."`
	AccessKeyID      string        `required:"" env:"AWS_ACCESS_KEY_ID" placeholder:"ID" help:"Access key."`
	SecretAccessKey  string        `required:"" env:"AWS_SECRET_ACCESS_KEY" placeholder:"SECRET" help:"Secret of the access key."`
	CABundle         string        `name:"ca-bundle" env:"AWS_CA_BUNDLE" type:"existingfile" placeholder:"FILE" help:"PEM certificates that verify HTTPS endpoints."`
	SignPayload      bool          `help:"Sign the SHA-256 of each upload."`
	Chunked          bool          `xor:"framing" help:"Upload with Transfer-Encoding: chunked instead of a length."`
	ExpectContinue   bool          `xor:"framing" help:"Send the body of an upload only after 100 Continue, as boto3 does."`
	Connections      int           `default:"4096" help:"Most requests in flight in an open loop."`
	Timeout          time.Duration `default:"10s" help:"Timeout of one attempt."`
	Retries          int           `default:"0" help:"Retries after a transport error or a 5xx status, each on the next endpoint."`
}

type benchWorkloadFlags struct {
	Mix         string  `default:"${default_mix}" help:"Weighted operations: get, range, head, put, delete, list."`
	Keys        string  `default:"${default_keys}" help:"Weighted key distributions of reads: zipf, newest, uniform, library, viral."`
	Sizes       string  `default:"${default_sizes}" help:"Weighted object sizes, ranges such as 1MB-3MB, or lognormal distributions such as 2MB~0.5."`
	Renditions  bool    `help:"Store each photo once for each entry of --sizes. The weights then apply to reads."`
	Photos      int     `default:"50000" help:"Number of photos to preload."`
	Skew        float64 `default:"0.99" help:"Exponent of the zipf and newest distributions."`
	Bursts      string  `placeholder:"LIST" help:"Periods in which an open loop multiplies a rate, as OPERATION:FACTOR@START+LENGTH[/PERIOD]: put:5@30s+10s or all:2@0s+5s/1m."`
	Variation   float64 `default:"0" help:"Standard deviation of the logarithm of each operation's rate, which an open loop draws again in each second."`
	Seed        uint64  `placeholder:"N" help:"Seed of the preloaded keys and bytes. The default is random."`
	SkipPreload bool    `xor:"preload" help:"Use the objects of an earlier run with the same --seed, --photos, --sizes and --renditions."`
	PreloadOnly bool    `xor:"preload" help:"Exit after the preload."`
	ShardIndex  int     `default:"0" help:"Part of the preloaded objects that this generator writes and reads back, from 0."`
	ShardCount  int     `default:"1" help:"Number of generators that share the preload."`
}

type benchLoadFlags struct {
	Rate         float64       `xor:"loop" placeholder:"N" help:"Run an open loop at N requests per second."`
	Concurrency  int           `xor:"loop" placeholder:"N" help:"Run a closed loop with N clients."`
	Overloads    []float64     `placeholder:"FACTOR" help:"Take the rate of --concurrency as the capacity, and offer these multiples of it from clients that retry as the AWS SDKs do."`
	QueueTimeout time.Duration `placeholder:"DURATION" help:"Longest wait for a connection in an open loop, after which a request fails unsent. The default is --timeout."`
	Ramp         time.Duration `help:"Time over which the clients of a closed loop start."`
	LinkRates    string        `placeholder:"SIZE[-SIZE]" help:"Bytes per second of each connection, such as 8KB-200KB for phones. Raise --timeout to match."`
	Duration     time.Duration `default:"10s" help:"Measured duration. In a search, that of the confirming run."`
	StepDuration time.Duration `default:"3s" help:"Measured duration of a search step."`
	Warmup       time.Duration `default:"1s" help:"Unmeasured load before each run."`
	StartAt      int64         `placeholder:"UNIX_SECONDS" help:"Start of the measured part, for generators whose results will be merged."`
	ReadLimit    time.Duration `default:"${default_read_limit}" help:"Limit on the p99 of get, range and head."`
	WriteLimit   time.Duration `default:"${default_write_limit}" help:"Limit on the p99 of put, delete and list."`
	ServerPIDs   []int         `name:"server-pids" placeholder:"PID" help:"Local processes whose CPU time per request to report."`
}

type benchReadBackFlags struct {
	ReadBack            bool     `help:"Afterwards, verify every preloaded object and every acknowledged put and delete."`
	AcknowledgementFile string   `type:"path" placeholder:"FILE" help:"Record the acknowledged puts and deletes in FILE, for a later --read-back-file."`
	ReadBackFile        []string `type:"existingfile" placeholder:"FILE" help:"Also verify what an earlier run recorded with --acknowledgement-file."`
	ReadBackOnly        bool     `xor:"preload" help:"Send no load: only verify the objects of an earlier preload and of --read-back-file."`
}

type benchRunCommand struct {
	Target       benchTargetFlags   `embed:"" group:"Target"`
	Workload     benchWorkloadFlags `embed:"" group:"Workload"`
	Load         benchLoadFlags     `embed:"" group:"Load"`
	Verification benchReadBackFlags `embed:"" group:"Read-back"`
	benchOutputFlags
}

func (c *benchRunCommand) isSearch() bool { return c.Load.Rate == 0 && c.Load.Concurrency == 0 }

// Validate is called by kong.
func (c *benchRunCommand) Validate() error {
	if c.Workload.Seed == 0 && (c.Workload.SkipPreload || c.Verification.ReadBackOnly || c.Workload.ShardCount > 1) {
		return errors.New("--skip-preload, --read-back-only and --shard-count need a --seed other than 0")
	}
	if len(c.Verification.ReadBackFile) > 0 && !c.Verification.ReadBack && !c.Verification.ReadBackOnly {
		return errors.New("--read-back-file needs --read-back or --read-back-only")
	}
	if factors := c.Load.Overloads; len(factors) > 0 && (c.Load.Concurrency <= 0 || !(slices.Min(factors) > 0)) {
		return errors.New("--overloads needs positive factors and --concurrency")
	}
	if (c.Workload.Bursts != "" || c.Workload.Variation != 0) && c.Load.Concurrency != 0 {
		return errors.New("--bursts and --variation need an open loop, without --concurrency")
	}
	if c.Load.StartAt != 0 && c.isSearch() {
		return errors.New("--start-at needs --rate or --concurrency")
	}
	return nil
}

// generatorCollectorCredit keeps a collection from stopping the generator, which would count as the store's latency.
// The runtime adds stacks to the live heap, so it also makes collections rare.
const generatorCollectorCredit = 64 << 20

func (c *benchRunCommand) Run(ctx context.Context) error {
	// The heap is small, so the default would collect many times a second and delay requests.
	debug.SetGCPercent(800)
	gccredit.Reserve(generatorCollectorCredit)
	descriptors.ReserveTable()
	if c.Workload.Seed == 0 {
		c.Workload.Seed = 1 + rand.Uint64N(1e9)
	}
	generator, err := c.createGenerator()
	if err != nil {
		return err
	}
	defer generator.Close()
	earlier, err := loadAcknowledgements(c.Verification.ReadBackFile)
	if err != nil {
		return err
	}
	shard := bench.Shard{Index: c.Workload.ShardIndex, Count: c.Workload.ShardCount}
	if c.Verification.ReadBackOnly {
		return c.printReadBack(runReadBack(ctx, generator, shard, earlier))
	}
	if c.Workload.SkipPreload {
		err = generator.CheckPreloaded(ctx)
	} else {
		fmt.Fprintf(os.Stderr, "preloading %d photos with --seed %d\n", c.Workload.Photos, c.Workload.Seed)
		err = generator.Preload(ctx, shard)
	}
	if err != nil || c.Workload.PreloadOnly {
		return err
	}
	if len(c.Load.Overloads) > 0 {
		return c.measureOverloads(ctx, generator)
	}
	result, err := c.sendLoad(ctx, generator)
	if err != nil {
		return err
	}
	report := benchReport{Summary: result.Summarize(), Result: result}
	if c.isSearch() {
		report.HighestRate = new(float64)
		if report.Summary.Passed {
			*report.HighestRate = result.OfferedRate
		}
	}
	if path := c.Verification.AcknowledgementFile; path != "" {
		err = saveAcknowledgements(path, generator.GetAcknowledgements())
	}
	if c.Verification.ReadBack {
		report.ReadBack = runReadBack(ctx, generator, shard, earlier)
	}
	return errors.Join(err, c.printReport(report))
}

func (c *benchRunCommand) createGenerator() (*bench.Generator, error) {
	target := bench.Target{
		Endpoints: c.Target.Endpoints, Bucket: c.Target.Bucket, Region: c.Target.Region,
		AccessKeyID: c.Target.AccessKeyID, SecretAccessKey: c.Target.SecretAccessKey,
		SignPayload: c.Target.SignPayload, IsChunked: c.Target.Chunked, ExpectsContinue: c.Target.ExpectContinue,
		Connections: max(c.Target.Connections, c.Load.Concurrency),
		Timeout:     c.Target.Timeout, Retries: c.Target.Retries, PrefersIdleEndpoints: c.Target.LeastConnections,
	}
	if c.Target.CABundle != "" {
		certificates, err := textfile.ReadFile(c.Target.CABundle)
		if err != nil {
			return nil, err
		}
		target.RootCAs = x509.NewCertPool()
		if !target.RootCAs.AppendCertsFromPEM([]byte(certificates)) {
			return nil, fmt.Errorf("--ca-bundle %s holds no PEM certificate", c.Target.CABundle)
		}
	}
	return bench.NewGenerator(target, bench.Workload{
		Mix: c.Workload.Mix, Keys: c.Workload.Keys, Sizes: c.Workload.Sizes, Renditions: c.Workload.Renditions,
		Photos: c.Workload.Photos, Skew: c.Workload.Skew, Seed: c.Workload.Seed,
		Bursts: c.Workload.Bursts, Variation: c.Workload.Variation,
	})
}

func (c *benchRunCommand) buildLoad() bench.Load {
	return bench.Load{
		Rate: c.Load.Rate, Concurrency: c.Load.Concurrency, Warmup: c.Load.Warmup, Duration: c.Load.Duration,
		Ramp: c.Load.Ramp, LinkRates: c.Load.LinkRates, MaxQueueDelay: c.Load.QueueTimeout,
		Limits: bench.Limits{Read: c.Load.ReadLimit, Write: c.Load.WriteLimit}, ServerPIDs: c.Load.ServerPIDs,
	}
}

func (c *benchRunCommand) sendLoad(ctx context.Context, generator *bench.Generator) (*bench.Result, error) {
	load := c.buildLoad()
	if c.isSearch() {
		return generator.Search(ctx, load, c.Load.StepDuration, printSearchStep)
	}
	if c.Load.StartAt != 0 {
		load.Start = time.Unix(c.Load.StartAt, 0)
	}
	fmt.Fprintf(os.Stderr, "running %s for %v\n", describeLoad(load.Rate, load.Concurrency), load.Duration)
	return generator.Run(ctx, load)
}

type benchMergeCommand struct {
	Files      []string `arg:"" type:"existingfile" help:"Output of bench --json."`
	FromSecond int      `placeholder:"N" help:"Report only the requests from this second of the run, counted from 0."`
	ToSecond   int      `placeholder:"N" help:"Report only the requests before this second of the run."`
	benchOutputFlags
}

func (c *benchMergeCommand) Run() error {
	var merged benchReport
	var results []*bench.Result
	for _, path := range c.Files {
		content, err := textfile.ReadFile(path)
		if err != nil {
			return err
		}
		report := benchReport{Result: &bench.Result{}}
		if err := json.Unmarshal([]byte(content), &report); err != nil || report.Result == nil {
			return errors.Join(fmt.Errorf("%s is not the output of bench --json", path), err)
		}
		results = append(results, report.Result)
		if report.ReadBack != nil && merged.ReadBack == nil {
			merged.ReadBack = report.ReadBack
		} else if report.ReadBack != nil {
			merged.ReadBack.KeyCount += report.ReadBack.KeyCount
			merged.ReadBack.Error = cmp.Or(merged.ReadBack.Error, report.ReadBack.Error)
		}
	}
	var err error
	merged.Result, err = bench.MergeResults(results)
	if err != nil {
		return err
	}
	if c.FromSecond != 0 || c.ToSecond != 0 {
		merged.Result, err = merged.Result.SelectSeconds(c.FromSecond, cmp.Or(c.ToSecond, len(merged.Result.Seconds)))
		if err != nil {
			return err
		}
	}
	merged.Summary = merged.Result.Summarize()
	return c.printReport(merged)
}
