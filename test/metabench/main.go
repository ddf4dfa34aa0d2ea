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

	"github.com/alecthomas/kong"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index"
)

type datasetFlags struct {
	Objects int `default:"1000000" help:"Number of bulk-loaded manifests."`
}

func (f *datasetFlags) Validate() error {
	if f.Objects < model.MaxPartitionCount || f.Objects >= scramblePrime {
		return fmt.Errorf("--objects is %d, expected %d to %d", f.Objects, model.MaxPartitionCount, scramblePrime-1)
	}
	return nil
}

type fillCommand struct {
	datasetFlags
	CacheMiB    int64    `name:"cache-mib" default:"1024" help:"The --cache-size of the metadata nodes, in MiB. It bounds the key filter that they can load."`
	Directories []string `arg:"" type:"existingdir" help:"The --dir of each stopped metadata node on this machine."`
}

func main() {
	var commandLine struct {
		Fill fillCommand `cmd:"" help:"Bulk-load the index of a new cluster that has three data nodes."`
		Run  runCommand  `cmd:"" help:"Measure the metadata group of a filled cluster, whose background work is paused."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	parsed := kong.Parse(&commandLine, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}

func (c *fillCommand) Run() (err error) {
	var members []*index.Index
	for _, directory := range c.Directories {
		member, openErr := index.Open(index.Config{
			Directory: filepath.Join(directory, "index"), CacheBytes: c.CacheMiB << 20,
		})
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, member.Close()) }()
		members = append(members, member)
	}
	data := dataset{objectCount: c.Objects}
	err = index.BulkLoad(members, index.BulkSource{
		Bucket: bucketName, Count: c.Objects, GetObject: data.getObject,
		GetBlob: data.getBlob, Generation: 2 * loadedGenerations,
	})
	if err != nil {
		return err
	}
	tables, err := filepath.Glob(filepath.Join(c.Directories[0], "index", "*", "*.sst"))
	var byteCount int64
	for _, path := range tables {
		// A compaction may have removed the file.
		if info, err := os.Stat(path); err == nil {
			byteCount += info.Size()
		}
	}
	fmt.Printf("loaded %d objects: %.1f bytes each\n", c.Objects, float64(byteCount)/float64(c.Objects))
	return err
}
