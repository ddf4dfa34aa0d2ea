// Command history records the answers of S3 endpoints to concurrent clients, and checks the record.
// The caller injects faults while it records.
package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"photostore/test/history"
)

const maxPrintedFailures = 5

type recordCommand struct {
	File            string        `arg:"" help:"File to write."`
	Endpoints       []*url.URL    `required:"" env:"S3_ENDPOINTS" help:"HTTP URLs of the gateways, comma-separated."`
	AccessKeyID     string        `required:"" env:"AWS_ACCESS_KEY_ID" help:"Access key that may create buckets."`
	SecretAccessKey string        `required:"" env:"AWS_SECRET_ACCESS_KEY" help:"Secret of the access key."`
	Seed            uint64        `default:"1" help:"Seed of the operations."`
	Groups          int           `default:"16" help:"Key groups in progress. Half have four clients, and half have one."`
	Duration        time.Duration `default:"1m" help:"Length of the load. SIGINT or SIGTERM ends it sooner."`
	ReadBackTimeout time.Duration `default:"5m" help:"Time within which everything must be read back after the load."`
}

func (c *recordCommand) Run() error {
	config := history.Config{
		AccessKeyID: c.AccessKeyID, SecretAccessKey: c.SecretAccessKey, Seed: c.Seed, ConcurrentGroupCount: c.Groups,
		Bucket: fmt.Sprintf("history-%d", time.Now().UnixNano()),
	}
	for _, endpoint := range c.Endpoints {
		if endpoint.Scheme != "http" || endpoint.Port() == "" {
			return fmt.Errorf("the endpoint %q must have the form http://HOST:PORT", endpoint)
		}
		config.Addresses = append(config.Addresses, endpoint.Host)
	}
	recorder, err := history.NewRecorder(config)
	if err != nil {
		return err
	}
	signalled, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	load, cancelLoad := context.WithTimeout(signalled, c.Duration)
	defer cancelLoad()
	go printProgress(load, recorder)
	recorder.RunLoad(load)
	stopSignals()
	readBack, cancelReadBack := context.WithTimeout(context.Background(), c.ReadBackTimeout)
	defer cancelReadBack()
	return history.WriteFile(c.File, recorder.ReadBack(readBack))
}

func printProgress(ctx context.Context, recorder *history.Recorder) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		readCount, writeCount := recorder.CountSuccesses()
		fmt.Printf("unix=%d elapsed=%.0fs downloads=%d uploads=%d\n",
			time.Now().Unix(), time.Since(recorder.GetOrigin()).Seconds(), readCount, writeCount)
	}
}

type checkCommand struct {
	File string `arg:"" help:"File that record wrote."`
}

func (c *checkCommand) Run() error {
	groups, err := history.ReadFile(c.File)
	if err != nil {
		return err
	}
	report := history.Check(groups)
	for _, failure := range report.Failures[:min(len(report.Failures), maxPrintedFailures)] {
		fmt.Println(failure)
	}
	fmt.Println(report)
	if len(report.Failures) > 0 || report.CheckedCount == 0 {
		return errors.New("the history is wrong, inconclusive or empty")
	}
	return nil
}

func main() {
	var commandLine struct {
		Record recordCommand `cmd:"" help:"Run the load on two new buckets, read everything back, and write the history."`
		Check  checkCommand  `cmd:"" help:"Check a history. The exit status is 1 unless it passes."`
	}
	parsed := kong.Parse(&commandLine)
	parsed.FatalIfErrorf(parsed.Run())
}
