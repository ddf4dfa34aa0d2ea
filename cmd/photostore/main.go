// Command photostore runs and administers a photostore cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"photostore/internal/data/datanode"
	"photostore/internal/gateway"
	"photostore/internal/meta/metanode"
	"photostore/internal/ops/bench"
)

// commandLine is the grammar of the program. Each command has a method
// Run(ctx context.Context) error; SIGINT and SIGTERM cancel ctx.
type commandLine struct {
	Version kong.VersionFlag `help:"Print the version and exit."`

	Dev     devCommand     `cmd:"" help:"Run a local cluster of separate processes."`
	Secret  secretCommand  `cmd:"" help:"Generate a cluster secret, or derive a read-only credential from one."`
	Meta    metaCommand    `cmd:"" help:"Run a metadata node."`
	Init    initCommand    `cmd:"" help:"Create a cluster on running, empty metadata nodes, and print its first access key."`
	Data    dataCommand    `cmd:"" help:"Run a data node."`
	Gateway gatewayCommand `cmd:"" help:"Run an S3 gateway."`
	Mirror  mirrorCommand  `cmd:"" help:"Keep buckets current on another S3 store."`

	Fsck  fsckCommand  `cmd:"" help:"Compare the index with what the disks hold, online."`
	Bench benchCommand `cmd:"" help:"Send verified load to any S3 endpoint."`

	CheckMigration checkMigrationCommand `cmd:"" help:"Compare the keys, bytes and metadata of a bucket with those of rclone's copy."`

	Status     statusCommand     `cmd:"" help:"Show whether the data is safe, what is moving, and what to do next."`
	Console    consoleCommand    `cmd:"" help:"Serve a read-only web page of the status."`
	Discovery  discoveryCommand  `cmd:"" help:"Serve the nodes' monitoring addresses to Prometheus."`
	Node       nodeCommand       `cmd:"" help:"List, retire and weight data nodes, and check that they may be stopped."`
	Replicas   replicasCommand   `cmd:"" help:"Change the number of copies of each object, online."`
	Cold       coldCommand       `cmd:"" help:"Move objects to their storage classes and into stripes now."`
	Object     objectCommand     `cmd:"" help:"Locate the copies of an object, and remove objects without any."`
	Background backgroundCommand `cmd:"" help:"Cap, pause and resume repair and rebalancing."`
	Collection collectionCommand `cmd:"" help:"Turn garbage collection on or off."`
	Upgrade    upgradeCommand    `cmd:"" help:"Show the release of each node, and finalize an upgrade that was held."`
	Clock      clockCommand      `cmd:"" help:"Correct the cluster time."`
	Bucket     bucketCommand     `cmd:"" help:"Show how much each bucket holds, and set its quota."`
	Inventory  inventoryCommand  `cmd:"" help:"List the buckets' inventories, and write their reports."`
	Key        keyCommand        `cmd:"" help:"Create, list, limit and revoke S3 access keys."`
	Role       roleCommand       `cmd:"" help:"Let the users of an OpenID Connect issuer get temporary credentials."`
	Notify     notifyCommand     `cmd:"" help:"Add, list and remove the destinations of S3 events."`
	DataKey    dataKeyCommand    `cmd:"" help:"List, rotate and verify the keys that encrypt objects at rest."`

	Member        memberCommand        `cmd:"" help:"List, add and remove metadata nodes, and move leadership."`
	Backup        backupCommand        `cmd:"" help:"Write a consistent copy of the index to a directory, once or continuously."`
	RecoveryKey   recoveryKeyCommand   `cmd:"" help:"Generate the key to which backups are encrypted."`
	Restore       restoreCommand       `cmd:"" help:"Rebuild the exact index from the data nodes, after the loss of the metadata group."`
	FinishRestore finishRestoreCommand `cmd:"" help:"After restore --accept-loss, drop objects without bytes, salvage newer uploads, and turn collection on."`
	Open          openCommand          `cmd:"" help:"After restore --accept-loss, let clients in."`
	Salvage       salvageCommand       `cmd:"" help:"After restore --accept-loss, export the uploads that the index lacks to separate buckets."`
	Undo          undoCommand          `cmd:"" help:"Return a versioned bucket or a prefix to its state at an earlier time."`
	CheckErased   checkErasedCommand   `cmd:"" help:"Tell whether everything that was deleted before a time has left every disk."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Restore the default handlers, so that a second signal ends a slow drain.
	context.AfterFunc(ctx, stop)

	// Temporary files can be as large as the index. /tmp is often in memory, and the container image has none.
	if os.Getenv("TMPDIR") == "" {
		os.Setenv("TMPDIR", "/var/tmp")
	}
	command := kong.Parse(&commandLine{}, listParserOptions(ctx)...)
	command.FatalIfErrorf(explainOutdatedNode(command.Run()))
}

func listParserOptions(ctx context.Context) []kong.Option {
	return []kong.Option{
		kong.Name("photostore"),
		kong.Description("An S3-compatible distributed object store. To try it, run `photostore dev`."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{
			"version":                formatVersion(),
			"default_mix":            bench.DefaultMix,
			"default_keys":           bench.DefaultKeys,
			"default_sizes":          bench.DefaultSizes,
			"default_read_limit":     bench.DefaultReadLimit.String(),
			"default_write_limit":    bench.DefaultWriteLimit.String(),
			"default_meta_memory":    formatDefaultMemory(metanode.DefaultMemoryBytes, metanode.MinMemoryBytes),
			"default_data_memory":    formatDefaultMemory(datanode.DefaultMemoryBytes, datanode.MinMemoryBytes),
			"default_scrub_interval": datanode.DefaultScrubInterval.String(),
			"default_gateway_memory": formatDefaultMemory(gateway.DefaultMemoryBytes, gateway.MinMemoryBytes),
			"default_spool_size":     humanize.IBytes(gateway.DefaultSpoolBytes),
		},
		kong.NamedMapper("path", kong.MapperFunc(decodePath)),
		kong.BindTo(ctx, (*context.Context)(nil)),
	}
}
