// Package devcluster runs a cluster of separate processes on the loopback interface. All its state
// is in one directory, so any process can manage the cluster, and it survives its creator.
package devcluster

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"photostore/internal/cluster/model"
)

// Region is the region in the cluster's environment file.
const Region = "us-east-1"

const (
	layoutVersion   = 1
	maxNodesPerRole = 2000
	maxPort         = 65535
)

// Role is the subcommand that a node runs.
type Role string

// The roles.
const (
	RoleMeta    Role = "meta"
	RoleData    Role = "data"
	RoleGateway Role = "gateway"
)

// Options are fixed when a cluster is created.
type Options struct {
	MetaNodeCount int `json:"meta_nodes"`
	DataNodeCount int `json:"data_nodes"`
	GatewayCount  int `json:"gateways"`
	ReplicaCount  int `json:"replicas"`
	// PartitionCount of zero selects a count that suits DataNodeCount.
	PartitionCount int `json:"partitions"`
	// RackCount labels the data and metadata nodes with that many racks, in turn. With zero, each node is its
	// own failure domain.
	RackCount int `json:"racks"`
	// ZoneCount labels the nodes of each role with that many zones, in turn. Each zone then has RackCount racks.
	ZoneCount int `json:"zones,omitempty"`
	// BasePort is the port of the first gateway. The other ports are the next free ones.
	BasePort    int           `json:"base_port"`
	RepairDelay time.Duration `json:"repair_delay_ns"`
	GCGrace     time.Duration `json:"gc_grace_ns"`
	// HTTPS makes each gateway also serve HTTPS, with a self-signed certificate.
	HTTPS bool `json:"https"`
	// FlashBytes, unless zero, is the size of each data node's flash cache.
	FlashBytes int64 `json:"flash_bytes,omitempty"`
	// LogBytes, unless zero, is the size of each data node's log directory.
	LogBytes int64 `json:"log_bytes,omitempty"`
	// Arguments are appended to the command lines of nodes. A key is a role or a node name.
	Arguments map[string][]string `json:"arguments,omitempty"`
}

func (o *Options) validate() error {
	switch {
	case !slices.Contains([]int{1, 3, 5, 7}, o.MetaNodeCount):
		return fmt.Errorf("the number of metadata nodes is %d, and must be 1, 3, 5 or 7", o.MetaNodeCount)
	case o.ReplicaCount < 1 || o.ReplicaCount > o.DataNodeCount:
		return fmt.Errorf("the number of replicas is %d, and must be from 1 to the number of data nodes, %d",
			o.ReplicaCount, o.DataNodeCount)
	case o.GatewayCount < 1:
		return fmt.Errorf("the number of gateways is %d, and must be at least 1", o.GatewayCount)
	case o.RackCount < 0:
		return fmt.Errorf("the number of racks is %d, and must not be negative", o.RackCount)
	case o.ZoneCount < 0:
		return fmt.Errorf("the number of zones is %d, and must not be negative", o.ZoneCount)
	case o.BasePort < 1 || o.BasePort > maxPort:
		return fmt.Errorf("the base port is %d, and must be from 1 to %d", o.BasePort, maxPort)
	}
	return nil
}

// getPartitionCount gives each data node a few hundred vnodes, and leaves room for growth.
func (o *Options) getPartitionCount() int {
	if o.PartitionCount != 0 {
		return o.PartitionCount
	}
	const minPartitionCount, partitionsPerNode = 1024, 128
	count := minPartitionCount
	for count < min(o.DataNodeCount*partitionsPerNode, model.MaxPartitionCount) {
		count *= 2
	}
	return count
}

// Node is a member of the cluster, running or not.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// PID belongs to the node's most recent process, which may have exited.
	PID            int    `json:"pid"`
	Address        string `json:"address"`
	MonitorAddress string `json:"monitor_address"`
	TLSAddress     string `json:"tls_address,omitempty"`
	Rack           string `json:"rack,omitempty"`
	Zone           string `json:"zone,omitempty"`
}

// Layout is the stored description of a cluster.
type Layout struct {
	Version         int     `json:"version"`
	Options         Options `json:"options"`
	AccessKeyID     string  `json:"access_key_id"`
	SecretAccessKey string  `json:"secret_access_key"`
	// ClusterID is empty before the initialization, and if an earlier release did that.
	ClusterID string `json:"cluster_id"`
	// IsInitialized is set once the metadata group exists. It is never created again, whatever the
	// metadata directories hold (invariant I8).
	IsInitialized bool `json:"initialized"`
	// IsStopped is set by Stop and cleared by the start of any node.
	IsStopped bool   `json:"stopped"`
	NextPort  int    `json:"next_port"`
	Nodes     []Node `json:"nodes"`
}

func newLayout(options Options) (*Layout, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	key := model.NewAccessKey("", nil)
	layout := &Layout{
		Version: layoutVersion, Options: options, AccessKeyID: key.ID,
		SecretAccessKey: key.Secret, NextPort: options.BasePort,
	}
	if err := CheckPortFree(options.BasePort); err != nil {
		return nil, fmt.Errorf("%w; select another --base-port", err)
	}
	if _, err := layout.addNodes(RoleGateway, options.GatewayCount); err != nil {
		return nil, err
	}
	if _, err := layout.addNodes(RoleMeta, options.MetaNodeCount); err != nil {
		return nil, err
	}
	_, err := layout.addNodes(RoleData, options.DataNodeCount)
	return layout, err
}

// addNodes appends count nodes and returns their names.
func (l *Layout) addNodes(role Role, count int) ([]string, error) {
	existingCount := len(l.ListNodes(role))
	if count < 0 || existingCount+count > maxNodesPerRole {
		return nil, fmt.Errorf("cannot add %d %s nodes to %d: the total must not shrink or exceed %d",
			count, role, existingCount, maxNodesPerRole)
	}
	portsPerNode := 2
	if role == RoleGateway && l.Options.HTTPS {
		portsPerNode++
	}
	addresses, err := l.allocateAddresses(count * portsPerNode)
	if err != nil {
		return nil, err
	}
	var names []string
	for index := range count {
		number := existingCount + index + 1
		node := Node{
			Name: fmt.Sprintf("%s-%d", role, number), Role: role,
			Address: addresses[index], MonitorAddress: addresses[count+index],
		}
		if portsPerNode > 2 {
			node.TLSAddress = addresses[2*count+index]
		}
		if l.Options.ZoneCount > 0 {
			node.Zone = fmt.Sprintf("zone-%d", (number-1)%l.Options.ZoneCount+1)
		}
		if role != RoleGateway && l.Options.RackCount > 0 {
			node.Rack = fmt.Sprintf("rack-%d", (number-1)/max(l.Options.ZoneCount, 1)%l.Options.RackCount+1)
		}
		l.Nodes, names = append(l.Nodes, node), append(names, node.Name)
	}
	return names, nil
}

func (l *Layout) allocateAddresses(count int) ([]string, error) {
	var addresses []string
	for ; len(addresses) < count; l.NextPort++ {
		if l.NextPort > maxPort {
			return nil, fmt.Errorf("too few ports above the base port %d are free", l.Options.BasePort)
		}
		if CheckPortFree(l.NextPort) == nil {
			addresses = append(addresses, "127.0.0.1:"+strconv.Itoa(l.NextPort))
		}
	}
	return addresses, nil
}

// CheckPortFree returns an error unless a server can listen on the loopback port. It binds without
// listening: a process forked at this moment holds the socket until its exec, and with SO_REUSEADDR
// only a listening socket occupies the port.
func CheckPortFree(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	err = errors.Join(
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}),
		syscall.Close(socket))
	if err != nil {
		return fmt.Errorf("port %d: %w", port, err)
	}
	return nil
}

// ListNodes returns the nodes that have the role.
func (l *Layout) ListNodes(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(node Node) bool { return node.Role != role })
}

// ListAddresses returns the address of each node that has the role, after prefix.
func (l *Layout) ListAddresses(role Role, prefix string) []string {
	var addresses []string
	for _, node := range l.ListNodes(role) {
		addresses = append(addresses, prefix+node.Address)
	}
	return addresses
}

// FindNode returns the named node.
func (l *Layout) FindNode(name string) (*Node, error) {
	index := slices.IndexFunc(l.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("the cluster has no node %q; %s lists the names", name, processesFile)
	}
	return &l.Nodes[index], nil
}

// getProcessorLimit returns GOMAXPROCS for a node. By default every process would size its
// scheduler, collector and caches for the whole machine, and their idle threads would spin.
func (l *Layout) getProcessorLimit(role Role) int {
	processorCount, nodeCount := runtime.GOMAXPROCS(0), len(l.ListNodes(role))
	return min(max(processorCount/nodeCount, 2), processorCount)
}
