package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"
	"github.com/alecthomas/kong"

	"photostore/internal/ops/devcluster"
)

type devCommand struct {
	Dir string `default:".photostore" type:"path" help:"Directory that holds the cluster's data, logs and secrets."`
	outputFlags

	Up    devUpCommand    `cmd:"" default:"withargs" help:"Start or resume the cluster (the default)."`
	Start devStartCommand `cmd:"" help:"Start stopped nodes again, on whatever their directories hold."`
	Add   devAddCommand   `cmd:"" help:"Start new nodes."`
	Stop  devStopCommand  `cmd:"" help:"Stop every process. The data stays."`
}

func (*devCommand) Help() string {
	return "`photostore dev up --help` lists the flags for a new cluster, such as --data-nodes and --base-port. " +
		"They also work without `up`."
}

// AfterApply is called by kong. It passes the cluster to the subcommands.
func (c *devCommand) AfterApply(parsed *kong.Context) error {
	executable, err := os.Executable()
	parsed.Bind(&devcluster.Cluster{Directory: c.Dir, Executable: executable})
	return err
}

// printNodes prints the named nodes, or all if there are no names.
func (c *devCommand) printNodes(cluster *devcluster.Cluster, verb string, names []string) error {
	layout, err := cluster.ReadLayout()
	if err != nil {
		return err
	}
	nodes := slices.DeleteFunc(layout.Nodes, func(node devcluster.Node) bool {
		return len(names) > 0 && !slices.Contains(names, node.Name)
	})
	if c.JSON {
		return printJSON(nodes)
	}
	if len(names) == 0 {
		fmt.Printf("%s %d nodes\n", verb, len(nodes))
		return nil
	}
	for _, node := range nodes {
		fmt.Printf("%s %s at %s with PID %d\n", verb, node.Name, node.Address, node.PID)
	}
	return nil
}

type devUpCommand struct {
	Detach bool `help:"Return once the cluster serves, and leave it running."`

	MetaNodes     int      `group:"New cluster" default:"3" help:"Number of metadata nodes."`
	DataNodes     int      `group:"New cluster" default:"6" help:"Number of data nodes."`
	Gateways      int      `group:"New cluster" default:"2" help:"Number of gateways."`
	Partitions    int      `group:"New cluster" placeholder:"N" help:"Partitions of the ring, a power of two. The default suits --data-nodes."`
	Racks         int      `group:"New cluster" placeholder:"N" help:"Spread the data and metadata nodes of each zone over N racks."`
	Zones         int      `group:"New cluster" placeholder:"N" help:"Spread the nodes of each role over N zones."`
	BasePort      int      `group:"New cluster" default:"9000" help:"Port of the first gateway. Each node takes two of the next free ports."`
	HTTPS         bool     `group:"New cluster" name:"https" help:"Also serve HTTPS, with a self-signed certificate."`
	FlashSize     byteSize `group:"New cluster" placeholder:"SIZE" help:"Give each data node a flash cache of this size, in flash/NAME under --dir."`
	LogSize       byteSize `group:"New cluster" placeholder:"SIZE" help:"Give each data node a --log-dir of this size, in ssd/NAME under --dir."`
	NodeFlag      []string `group:"New cluster" sep:"none" placeholder:"TARGET:FLAG" help:"Pass a flag to every node of a role or to one node, as in data:--log-level=debug. Repeatable."`
	settingsFlags `group:"New cluster"`
}

func (c *devUpCommand) Run(
	ctx context.Context, parsed *kong.Context, parent *devCommand, cluster *devcluster.Cluster,
) error {
	options := devcluster.Options{
		MetaNodeCount: c.MetaNodes, DataNodeCount: c.DataNodes, GatewayCount: c.Gateways, ReplicaCount: c.Replicas,
		PartitionCount: c.Partitions, RackCount: c.Racks, ZoneCount: c.Zones, BasePort: c.BasePort,
		RepairDelay: c.RepairDelay, GCGrace: c.GCGrace, HTTPS: c.HTTPS, Arguments: map[string][]string{},
		FlashBytes: int64(c.FlashSize), LogBytes: int64(c.LogSize),
	}
	for _, entry := range c.NodeFlag {
		target, flag, _ := strings.Cut(entry, ":")
		if !strings.HasPrefix(flag, "--") {
			return fmt.Errorf("--node-flag %q is not of the form TARGET:--FLAG", entry)
		}
		options.Arguments[target] = append(options.Arguments[target], flag)
	}
	isCreated, err := cluster.Create(options)
	if err != nil {
		return err
	}
	for _, element := range parsed.Path {
		if !isCreated && element.Flag != nil && element.Flag.Group != nil {
			fmt.Fprintf(os.Stderr, "ignoring --%s: the cluster in %s keeps the settings it was created with\n",
				element.Flag.Name, cluster.Directory)
		}
	}
	// Interrupting a start, or the foreground process, must leave no process behind.
	stopCluster := func() error { return cluster.Stop(context.WithoutCancel(ctx)) }
	if err := cluster.Start(ctx); err != nil {
		return errors.Join(err, stopCluster())
	}
	if parent.JSON {
		err = parent.printNodes(cluster, "", nil)
	} else {
		err = c.printUsage(cluster)
	}
	if c.Detach || cluster.WaitForStop(ctx) {
		return err
	}
	return errors.Join(err, stopCluster())
}

func (c *devUpCommand) printUsage(cluster *devcluster.Cluster) error {
	layout, err := cluster.ReadLayout()
	if err != nil {
		return err
	}
	program := shellescape.Quote(cluster.Executable)
	stopHint := "Press Ctrl-C to stop. The data stays in " + cluster.Directory + "."
	if c.Detach {
		stopHint = fmt.Sprintf("To stop: %s dev stop --dir %s", program, shellescape.Quote(cluster.Directory))
	}
	fmt.Printf(`photostore serves S3 at %s
(%d metadata nodes, %d data nodes, %d replicas; logs in %s)

Paste into a shell:

  . %s

  # With the AWS CLI:
  aws s3 mb s3://photos
  echo hello | aws s3 cp - s3://photos/hello.txt
  aws s3 cp s3://photos/hello.txt -

  # With curl:
  s3curl() { curl -sS --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$@"; }
  s3curl -X PUT "$AWS_ENDPOINT_URL/album"
  s3curl -X PUT --data-binary hello "$AWS_ENDPOINT_URL/album/hello.txt"
  s3curl "$AWS_ENDPOINT_URL/album/hello.txt"

  # Inspect the cluster, and send it load:
  %[7]s status
  %[7]s console
  %[7]s bench --rate 500 --photos 2000

%s
`, strings.Join(layout.ListAddresses(devcluster.RoleGateway, "http://"), " and "),
		len(layout.ListNodes(devcluster.RoleMeta)),
		len(layout.ListNodes(devcluster.RoleData)), layout.Options.ReplicaCount,
		cluster.GetLogPath("*"), shellescape.Quote(cluster.GetEnvironmentPath()), program, stopHint)
	return nil
}

type devStartCommand struct {
	Names []string `arg:"" name:"name" help:"Node names, such as data-1."`
}

func (c *devStartCommand) Run(ctx context.Context, parent *devCommand, cluster *devcluster.Cluster) error {
	if err := cluster.StartNodes(ctx, c.Names...); err != nil {
		return err
	}
	return parent.printNodes(cluster, "started", c.Names)
}

type devAddCommand struct {
	DataNodes int `placeholder:"K" help:"Number of new data nodes. They join by themselves."`
	Gateways  int `placeholder:"K" help:"Number of new gateways."`
	MetaNodes int `placeholder:"K" help:"Number of new metadata nodes. They stay empty until they are added to the group."`
}

func (c *devAddCommand) Run(ctx context.Context, parent *devCommand, cluster *devcluster.Cluster) error {
	if min(c.DataNodes, c.Gateways, c.MetaNodes) < 0 || c.DataNodes+c.Gateways+c.MetaNodes == 0 {
		return errors.New("give --data-nodes, --gateways or --meta-nodes a positive number")
	}
	var names []string
	for role, count := range map[devcluster.Role]int{
		devcluster.RoleData: c.DataNodes, devcluster.RoleGateway: c.Gateways, devcluster.RoleMeta: c.MetaNodes,
	} {
		if count == 0 {
			continue
		}
		added, err := cluster.AddNodes(ctx, role, count)
		if err != nil {
			return err
		}
		names = append(names, added...)
	}
	return parent.printNodes(cluster, "added", names)
}

type devStopCommand struct{}

func (c *devStopCommand) Run(ctx context.Context, parent *devCommand, cluster *devcluster.Cluster) error {
	if err := cluster.Stop(ctx); err != nil {
		return err
	}
	return parent.printNodes(cluster, "stopped", nil)
}
