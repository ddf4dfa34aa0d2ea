package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/gateway/s3"
	"photostore/internal/meta/archive"
	"photostore/internal/ops/mirror"
)

const maxMirrorConcurrency = 8192

type mirrorCommand struct {
	Run    mirrorRunCommand    `cmd:"" default:"withargs" help:"Copy the buckets, and then their changes, until stopped (the default). AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY authenticate to the destination."`
	Accept mirrorAcceptCommand `cmd:"" help:"Let a mirror overwrite and delete objects again, after a restore of the source or at a destination that was not empty."`
	Forget mirrorForgetCommand `cmd:"" help:"Remove a stopped mirror from the status."`
}

type mirrorRunCommand struct {
	Buckets        []string      `arg:"" name:"bucket" help:"Buckets to mirror. SOURCE=TARGET gives one another name at the destination."`
	To             string        `required:"" placeholder:"URL" help:"S3 endpoint of the destination."`
	Dir            string        `required:"" type:"path" help:"Directory of the mirror's queue."`
	Region         string        `default:"us-east-1" env:"AWS_REGION" help:"Region of the destination."`
	DeleteDelay    time.Duration `help:"Time for which the destination keeps an object that the source has deleted."`
	SkipACLs       bool          `name:"skip-acls" help:"Make every object private, for a destination that refuses public ACLs."`
	StorageClasses bool          `help:"Upload each object in the storage class that it has then. By default the destination chooses."`
	Concurrency    int           `default:"2048" help:"Most changed objects in flight. It needs to exceed the write rate times the latency of a PUT to the destination."`
	Archive        string        `type:"existingdir" placeholder:"DIRECTORY" help:"Directory of photostore backup --follow. After a long stop, the mirror reads the missed changes there instead of comparing every object."`
	RecoveryKey    string        `type:"existingfile" placeholder:"FILE" help:"The recovery key, if the archive is encrypted."`
	clusterFlags
	nodeFlags
}

// parseBuckets returns the target of each source bucket.
func (c *mirrorRunCommand) parseBuckets() (map[string]string, error) {
	targets := map[string]string{}
	for _, argument := range c.Buckets {
		source, target, _ := strings.Cut(argument, "=")
		target = cmp.Or(target, source)
		if err := cmp.Or(s3.ValidateBucketName(source), s3.ValidateBucketName(target)); err != nil {
			return nil, err
		}
		if targets[source] != "" || slices.Contains(slices.Collect(maps.Values(targets)), target) {
			return nil, fmt.Errorf("%q repeats the source or the target of an earlier bucket", argument)
		}
		targets[source] = target
	}
	return targets, nil
}

func (c *mirrorRunCommand) buildConfig() (config mirror.Config, err error) {
	config = mirror.Config{
		Directory: c.Dir, DeleteDelay: c.DeleteDelay, SkipsACLs: c.SkipACLs, Concurrency: c.Concurrency,
		SendsStorageClasses: c.StorageClasses,
		Destination: mirror.DestinationConfig{
			Endpoint: strings.TrimSuffix(c.To, "/"), Region: c.Region,
			AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
		},
	}
	endpoint, err := url.Parse(config.Destination.Endpoint)
	switch {
	case err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") ||
		config.Destination.Endpoint != endpoint.Scheme+"://"+endpoint.Host:
		return config, errors.New("--to must be a URL without credentials or a path, such as https://s3.example.com")
	case config.Destination.AccessKeyID == "" || config.Destination.SecretAccessKey == "":
		return config, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to an access key of the destination")
	case c.Concurrency < 1 || c.Concurrency > maxMirrorConcurrency:
		return config, fmt.Errorf("--concurrency is %d, expected 1 to %d", c.Concurrency, maxMirrorConcurrency)
	case c.DeleteDelay < 0:
		return config, fmt.Errorf("--delete-delay is %v, expected zero or more", c.DeleteDelay)
	}
	if c.Archive != "" {
		recoveryKey, _, err := readKeyFile(c.RecoveryKey, archive.ParseRecoveryKey)
		if err != nil {
			return config, err
		}
		config.ReadArchive = func(position model.Witness, visit func(changelog.Page) error) error {
			return archive.ReadLogAfter(c.Archive, recoveryKey, position, visit)
		}
	}
	config.Buckets, err = c.parseBuckets()
	return config, err
}

func (c *mirrorRunCommand) Run(ctx context.Context) error {
	config, err := c.buildConfig()
	if err != nil {
		return err
	}
	return c.runNode(c.secretFlags, filepath.Base(c.Dir), func(node nodeEnvironment) error {
		client, err := c.connectForObjects()
		if err != nil {
			return err
		}
		defer client.Close()
		readers := newObjectStore(client).readers
		config.Name, config.Logger = node.name, node.logger
		config.Index, config.Log = client, changelog.NewReader(client)
		config.OpenContent = func(
			ctx context.Context, object *model.Object, offset, size int64,
		) (io.ReadCloser, error) {
			return readers.OpenReader(ctx, object, offset, size)
		}
		node.telemetry.SetReadinessCheck(ctx.Err)
		return mirror.Run(ctx, config)
	})
}

type mirrorAcceptCommand struct {
	Dir string `required:"" type:"existingdir" help:"Directory of the mirror."`
	outputFlags
}

func (c *mirrorAcceptCommand) Run() error {
	if err := mirror.AcceptSource(c.Dir); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]string{"accepted": c.Dir})
	}
	fmt.Println("The mirror will make the destination equal to the source. `photostore status` shows its progress.")
	return nil
}

type mirrorForgetCommand struct {
	Name string `arg:"" help:"Name of the mirror in the status."`
	adminFlags
}

func (c *mirrorForgetCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	command := &indexcmd.UpdateMirror{Report: model.MirrorReport{Name: c.Name}, Forget: true}
	if _, err := client.Commit(ctx, indexcmd.Command{UpdateMirror: command}); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]string{"forgotten": c.Name})
	}
	fmt.Printf("Removed the mirror %s from the status. It reappears if it is still running.\n", c.Name)
	return nil
}

func formatMirror(status statusapi.MirrorStatus) string {
	text := fmt.Sprintf("%s to %s: %s%s behind", status.Name, status.Destination, selectText(status.IsUp, "", "down, "),
		time.Duration(status.LagSeconds*float64(time.Second)).Round(100*time.Millisecond))
	if status.Scan != nil {
		text += fmt.Sprintf(", %d of %d objects compared and copied", status.Scan.DoneCount, status.Scan.ObjectCount)
	}
	addCount := func(count int64, noun string) {
		if count > 0 {
			text += ", " + english.Plural(int(count), noun, "")
		}
	}
	addCount(status.PendingCount, "pending change")
	addCount(status.RecheckCount, "pending recheck")
	addCount(status.FailedCount, "failed change")
	addCount(status.HeldCount, "held change")
	addCount(status.DelayedCount, "delayed delete")
	return text
}
