//go:build linux

// Command zoneloss measures what clients see while one of three zones fails and returns. That zone has the leader
// and a second of five members. docs/zones.md describes its use. It requires root, /dev/net/tun and iproute2.
package main

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/bench"
)

const (
	// leadTime of measured load precedes a fault, and warmupTime precedes that.
	leadTime   = 3 * time.Second
	warmupTime = 4 * time.Second
)

type options struct {
	Binary          string        `arg:"" type:"existingfile" help:"The photostore binary."`
	Directory       string        `arg:"" type:"path" help:"New directory for the nodes and their logs. It is kept."`
	Faults          []string      `default:"freeze,cut,power" enum:"freeze,cut,power,kill" help:"Faults, in turn: freeze (SIGSTOP), cut (no packet passes), power (cut and SIGKILL) or kill."`
	Leader          string        `default:"meta-1" help:"Leader before each fault. meta-1 and meta-4 are in the zone that fails."`
	DataNodes       int           `default:"30" help:"Number of data nodes."`
	GatewaysPerZone int           `default:"1" help:"Gateways in each zone. Only those of the surviving zones get requests."`
	Partitions      int           `default:"65536" help:"Partitions of the ring."`
	Photos          int           `default:"200000" help:"Objects to preload. Most partitions should get one."`
	Rate            int           `default:"4000" help:"Requests per second."`
	RoundTrip       time.Duration `default:"2ms" help:"Round trip between two zones."`
	Outage          time.Duration `default:"10s" help:"Time for which the zone is absent."`
	Recovery        time.Duration `default:"20s" help:"Time for which the load continues after that."`
	RepairDelay     time.Duration `default:"10m" help:"The cluster's repair delay."`
	DataNodeCPUs    []string      `name:"data-node-cpus" sep:":" help:"CPU lists for the data nodes of each zone, such as 8-15:16-23:24-31. Start this program on the other CPUs."`
	StartInterval   time.Duration `default:"5ms" help:"Delay between the starts of two processes."`
}

func main() {
	var parsed options
	command := kong.Parse(&parsed, kong.Description(
		"Fail a zone under load. The exit status is 1 if a request fails, or a latency exceeds its limit."))
	command.FatalIfErrorf(runFaults(parsed))
}

func runFaults(parsed options) error {
	if count := len(parsed.DataNodeCPUs); count != 0 && count != zoneCount {
		return fmt.Errorf("--data-node-cpus has %d lists; expected %d", count, zoneCount)
	}
	if err := os.Mkdir(parsed.Directory, 0o700); err != nil {
		return err
	}
	zones, err := createZones(parsed.RoundTrip / 2)
	if err != nil {
		return err
	}
	c := &cluster{options: parsed, zones: zones}
	defer func() { killNodes(c.nodes) }()
	if err := c.start(); err != nil {
		return err
	}
	if _, err := c.runGenerators("--preload-only"); err != nil {
		return err
	}
	var violations error
	for _, fault := range c.Faults {
		measured, err := c.measureFault(fault)
		if err != nil {
			return errors.Join(violations, err)
		}
		measured.print()
		violations = errors.Join(violations, measured.check())
	}
	return errors.Join(violations, c.waitUntilSafe())
}

// runGenerators runs one generator in each surviving zone, and returns their results.
func (c *cluster) runGenerators(arguments ...string) ([]*bench.Result, error) {
	var generators errgroup.Group
	survivors := c.zones[1:]
	results := make([]*bench.Result, len(survivors))
	for index, location := range survivors {
		generators.Go(func() error {
			report := &struct {
				Result   *bench.Result          `json:"result"`
				ReadBack struct{ Error string } `json:"read_back"`
			}{}
			command := append([]string{
				"bench", "--endpoints", joinAddresses("http://", selectZone(c.gateways, location)), "--seed=1",
				fmt.Sprint("--photos=", c.Photos), "--sizes=1KiB-4KiB",
				fmt.Sprint("--shard-index=", index), fmt.Sprint("--shard-count=", len(survivors)),
			}, arguments...)
			if arguments[0] == "--preload-only" {
				return c.runCommandIn(location, nil, command...)
			}
			err := c.runCommandIn(location, report, command...)
			if results[index] = report.Result; report.ReadBack.Error != "" {
				return errors.New(report.ReadBack.Error)
			}
			return err
		})
	}
	return results, generators.Wait()
}

func (c *cluster) measureFault(fault string) (*measurement, error) {
	if err := errors.Join(c.waitUntilSafe(), c.runCommand(nil, "member", "transfer", c.Leader)); err != nil {
		return nil, err
	}
	startAt := time.Now().Add(warmupTime + time.Second).Truncate(time.Second)
	measured := &measurement{fault: fault, dataNodeCount: c.DataNodes, failedAt: startAt.Add(leadTime)}
	var injection errgroup.Group
	injection.Go(func() error { return c.injectFault(measured) })
	results, err := c.runGenerators("--skip-preload", "--read-back", "--warmup=3s",
		fmt.Sprint("--rate=", c.Rate/(zoneCount-1)), fmt.Sprint("--start-at=", startAt.Unix()),
		fmt.Sprint("--duration=", leadTime+c.Outage+c.Recovery))
	if err = errors.Join(err, injection.Wait()); err != nil {
		return nil, err
	}
	merged, err := bench.MergeResults(results)
	if err != nil {
		return nil, err
	}
	measured.summary, measured.errors = merged.Summarize(), append(merged.WrongAnswers, merged.Errors...)
	return measured, nil
}

// injectFault fails the first zone at measured.failedAt, and brings it back.
func (c *cluster) injectFault(measured *measurement) error {
	lost, fault := c.zones[0], measured.fault
	nodes := selectZone(c.nodes, lost)
	time.Sleep(time.Until(measured.failedAt))
	lost.isCut.Store(fault == "cut" || fault == "power")
	switch fault {
	case "freeze":
		signalNodes(nodes, syscall.SIGSTOP)
	case "power", "kill":
		killNodes(nodes)
	}
	time.Sleep(time.Until(measured.failedAt.Add(c.Outage / 2)))
	var status statusapi.Status
	if err := c.runCommand(&status, "status"); err != nil {
		return err
	}
	measured.safety = string(status.Safety)
	time.Sleep(time.Until(measured.failedAt.Add(c.Outage)))
	lost.isCut.Store(false)
	if fault == "power" || fault == "kill" {
		return c.startNodes(nodes)
	}
	signalNodes(nodes, syscall.SIGCONT)
	return nil
}
