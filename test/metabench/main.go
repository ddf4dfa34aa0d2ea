// Command metabench measures a metadata group alone, through real Raft, TLS and fsync.
// scripts/bench-metadata.sh shows how its two commands are used.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"

	"github.com/alecthomas/kong"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index"
)

type datasetFlags struct {
	Objects int  `default:"1000000" help:"Number of bulk-loaded manifests."`
	Plain   bool `help:"Use keys of 55 bytes and two constant headers, instead of 119 bytes and nine headers."`
}

func (f *datasetFlags) Validate() error {
	if f.Objects < model.MaxPartitionCount || f.Objects >= scramblePrime {
		return fmt.Errorf("--objects is %d, expected %d to %d", f.Objects, model.MaxPartitionCount, scramblePrime-1)
	}
	return nil
}

type fillCommand struct {
	datasetFlags
	Directories []string `arg:"" type:"existingdir" help:"The --dir of each stopped metadata node on this machine."`
}

func main() {
	var commandLine struct {
		Fill fillCommand `cmd:"" help:"Bulk-load the index of a new cluster that has three data nodes."`
		Run  runCommand  `cmd:"" help:"Measure the metadata group of a filled cluster, whose background work is paused."`
	}
	// The heap is small, so the default would collect many times a second, and add that to the latencies.
	debug.SetGCPercent(800)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	parsed := kong.Parse(&commandLine, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}

func (c *fillCommand) Run() (err error) {
	var members []*index.Index
	for _, directory := range c.Directories {
		member, openErr := index.Open(index.Config{Directory: filepath.Join(directory, "index")})
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, member.Close()) }()
		members = append(members, member)
	}
	data := dataset{objectCount: c.Objects, isPlain: c.Plain, dataKey: members[0].GetState().SealingKey}
	if data.dataKey == 0 {
		return errors.New("the cluster has no data key, so its objects cannot be sealed")
	}
	err = index.BulkLoad(members, index.BulkSource{
		Bucket: bucketName, Count: c.Objects, GetObject: data.getObject,
		GetBlob: data.getBlob, Generation: 2 * loadedGenerations,
	})
	if err != nil {
		return err
	}
	var byteCount int64
	for _, path := range listTables(c.Directories[0]) {
		// A compaction may have removed the file.
		if info, err := os.Stat(path); err == nil {
			byteCount += info.Size()
		}
	}
	fmt.Printf("loaded %d objects: %.1f bytes each\n", c.Objects, float64(byteCount)/float64(c.Objects))
	return nil
}
