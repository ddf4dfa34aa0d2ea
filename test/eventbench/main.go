// Command eventbench measures the delivery of events on a running cluster. scripts/bench-events.sh runs it.
//
// It creates a destination that it serves itself, and a bucket that sends every event there. The load is either its
// own commits of empty objects, which bypass the gateways, or a command that writes to the bucket.
package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime/debug"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	destinationName = "eventbench"
	commitGroupSize = 20
	// keyCount keys are overwritten by a Zipf law. One write in overwriteDivisor is such, and the others have new keys.
	keyCount, overwriteDivisor = 100_000, 5
)

type options struct {
	Meta       []string      `required:"" env:"PHOTOSTORE_META"`
	SecretFile string        `required:"" env:"PHOTOSTORE_SECRET_FILE"`
	Bucket     string        `default:"photostore-bench" help:"Name of the bucket to create."`
	Kind       string        `default:"webhook" enum:"webhook,kafka,dead" help:"A dead webhook refuses all until the load ends."`
	Delay      time.Duration `help:"Time that the webhook takes for each request."`
	Rate       int           `default:"40000" help:"Commits a second."`
	Duration   time.Duration `default:"10s"`
	Command    []string      `arg:"" optional:"" help:"The load, in place of the commits."`
}

func main() {
	debug.SetGCPercent(400) // The receiver keeps every event.
	parsed := kong.Parse(new(options), kong.BindTo(context.Background(), (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}

func (o *options) Run(ctx context.Context) error {
	credentials, err := rpc.LoadCredentials(o.SecretFile)
	if err != nil {
		return err
	}
	client := metaclient.New(metaclient.Config{Addresses: o.Meta, Credentials: credentials})
	defer client.Close()
	r := &receiver{delay: o.Delay}
	r.isDown.Store(o.Kind == "dead")
	destination, err := r.start(ctx, o.Kind)
	if err != nil {
		return err
	}
	rules := []model.NotificationRule{{ID: "all", Destination: destinationName, Events: math.MaxUint32}}
	for _, command := range []indexcmd.Command{
		{UpdateDestination: &indexcmd.UpdateDestination{Name: destinationName, Store: destination}},
		{CreateBucket: &model.Bucket{Name: o.Bucket, Notifications: rules}},
	} {
		if _, err := client.Commit(ctx, command); err != nil {
			return err
		}
	}
	if len(o.Command) > 0 {
		command := exec.CommandContext(ctx, o.Command[0], o.Command[1:]...)
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		err = command.Run()
	} else {
		err = o.commitObjects(ctx, client)
	}
	r.isDown.Store(false)
	if err := errors.Join(err, waitForDelivery(ctx, client)); err != nil {
		return err
	}
	eventCount, err := r.printSummary(o.Kind)
	if expected := o.countGroups() * commitGroupSize; err == nil && len(o.Command) == 0 && eventCount != expected {
		return fmt.Errorf("%d different events have arrived, expected %d", eventCount, expected)
	}
	return err
}

func (o *options) countGroups() int {
	return int(o.Duration.Seconds() * float64(o.Rate) / commitGroupSize)
}

// commitObjects is an open loop.
func (o *options) commitObjects(ctx context.Context, client *metaclient.Client) error {
	resolution, err := client.Resolve(ctx, "", o.Bucket, "", model.LatestVersion)
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	popularKeys := rand.NewZipf(random, 1.01, 1, keyCount)
	var groups errgroup.Group
	start := time.Now()
	for number := range o.countGroups() {
		commands := make([]indexcmd.Command, commitGroupSize)
		for position := range commands {
			key := fmt.Sprintf("users/%016x/%016x.jpg", random.Uint64(), random.Uint64())
			if random.IntN(overwriteDivisor) == 0 {
				key = fmt.Sprintf("profiles/%d.jpg", popularKeys.Uint64())
			}
			object := model.Object{Key: key}
			for index := range object.MD5 {
				object.MD5[index] = byte(random.Uint32())
			}
			commands[position].PutObject = &indexcmd.PutObject{Bucket: resolution.Bucket.ID, Object: object}
		}
		time.Sleep(time.Until(start.Add(o.Duration * time.Duration(number) / time.Duration(o.countGroups()))))
		groups.Go(func() error {
			results, err := client.CommitAll(ctx, commands)
			for _, result := range results {
				if result.Error != nil {
					return result.Error
				}
			}
			return err
		})
	}
	return groups.Wait()
}

func waitForDelivery(ctx context.Context, client *metaclient.Client) error {
	for {
		// The consumer of Kafka also needs this time.
		if err := wait.Sleep(ctx, 500*time.Millisecond); err != nil {
			return err
		}
		status, err := metaclient.CallLeader(ctx, client, wire.MethodGetStatus, &rpc.Empty{})
		if err != nil || status.EventDestinations[0].Backlog == 0 {
			return err
		}
	}
}
