package faults_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

// Each node has a network namespace, and the test's namespace routes between them, so the kernel drops
// real packets. Each node has one link to the cluster and one to the test's clients. The
// second has no faults, since I6 applies only once a gateway can see that its client has left.
const (
	clusterLink = "cluster"
	clientLink  = "client"
)

func (r *run) runInNamespace(node string, command ...string) {
	r.t.Helper()
	r.runProgram("nsenter", append([]string{"--net=/run/netns/" + node}, command...)...)
}

func (r *run) createNamespaces() {
	interfaces, err := net.Interfaces()
	require.NoError(r.t, err)
	require.False(r.t, slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }),
		"-namespaces changes routes and mounts, so it needs new namespaces: use scripts/run-faults.sh")
	require.NoError(r.t, syscall.Mount("tmpfs", "/run", "tmpfs", 0, ""))
	require.NoError(r.t, os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	r.runProgram("ip", "link", "set", "lo", "up")
	names := r.listAllNodes()
	for index, node := range names {
		r.runProgram("ip", "netns", "add", node)
		r.runInNamespace(node, "ip", "link", "set", "lo", "up")
		for network, link := range []string{clusterLink, clientLink} {
			routerLink, prefix := fmt.Sprintf("%s%d", link, index), fmt.Sprintf("10.%d.%d.", network, index)
			r.runProgram("ip", "link", "add", "name", routerLink, "up",
				"type", "veth", "peer", "name", link, "netns", node)
			r.runProgram("ip", "address", "add", prefix+"1/24", "dev", routerLink)
			r.runInNamespace(node, "ip", "address", "add", prefix+"2/24", "dev", link)
			r.runInNamespace(node, "ip", "link", "set", link, "up")
		}
		r.runInNamespace(node, "ip", "route", "add", "default", "via", fmt.Sprintf("10.0.%d.1", index))
		r.mountDisk(node)
	}
	require.NoError(r.t, r.cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		for index := range layout.Nodes {
			node := &layout.Nodes[index]
			number := slices.Index(names, node.Name)
			node.Address, node.MonitorAddress = fmt.Sprintf("10.0.%d.2:9000", number), fmt.Sprintf("10.1.%d.2:9001",
				number)
			if node.Role == harness.RoleGateway {
				node.Address = fmt.Sprintf("10.1.%d.2:9000", number)
			}
		}
		return nil
	}))
	// A node's arguments begin with ROLE --name NAME. Admin commands stay in the test's namespace.
	launcher := filepath.Join(r.t.TempDir(), "launch")
	script := fmt.Sprintf(`#!/bin/sh
[ "$2" = --name ] && exec nsenter "--net=/run/netns/$3" '%[1]s' "$@"
exec '%[1]s' "$@"
`, r.cluster.Dev.Executable)
	require.NoError(r.t, os.WriteFile(launcher, []byte(script), 0o700))
	r.cluster.Dev.Executable = launcher
}

// dropPackets silently drops the packets between each ordered pair of nodes that isDropped selects.
func (r *run) dropPackets(isDropped func(source, destination string) bool) func() {
	var rules strings.Builder
	names := r.listAllNodes()
	for sourceIndex, source := range names {
		for destinationIndex, destination := range names {
			if source != destination && isDropped(source, destination) {
				fmt.Fprintf(&rules, "rule ACTION from 10.0.%d.2 to 10.0.%d.2 priority %d blackhole\n",
					sourceIndex, destinationIndex, r.ruleSetCount+1)
			}
		}
	}
	r.ruleSetCount++
	applyRules := func(action string) {
		command := harness.NewCommand(r.t, nil, "ip", "-batch", "-")
		command.Stdin = strings.NewReader(strings.ReplaceAll(rules.String(), "ACTION", action))
		harness.RequireSuccess(r.t, command)
	}
	applyRules("add")
	return func() { applyRules("delete") }
}

func (r *run) isolateNode(node string) func() {
	return r.dropPackets(func(source, destination string) bool { return source == node || destination == node })
}

// isolateFromMetaNodes leaves the node reachable by gateways and data nodes: a deposed leader still gets
// queries, and a data node that counts as down still gets blobs.
func (r *run) isolateFromMetaNodes(node string) func() {
	members := r.cluster.ListNames(harness.RoleMeta)
	return r.dropPackets(func(source, destination string) bool {
		return (source == node && slices.Contains(members, destination)) ||
			(destination == node && slices.Contains(members, source))
	})
}

func (r *run) dropOneDirection(node string) func() {
	isOutbound := r.random.IntN(2) == 0
	return r.dropPackets(func(source, destination string) bool {
		return (isOutbound && source == node) || (!isOutbound && destination == node)
	})
}

func (r *run) splitNetwork(string) func() {
	sides := map[string]int{}
	for _, node := range r.listAllNodes() {
		sides[node] = r.random.IntN(2)
	}
	return r.dropPackets(func(source, destination string) bool { return sides[source] != sides[destination] })
}

func (r *run) dropRandomLinks(string) func() {
	return r.dropPackets(func(string, string) bool { return r.random.IntN(6) == 0 })
}

// degradeLink drops the node's outgoing packets in bursts of a few milliseconds. TCP's retransmissions
// turn that into delays of 200 ms and more, which differ between connections.
func (r *run) degradeLink(node string) func() {
	setting := fmt.Sprintf("/proc/sys/net/ipv4/conf/%s%d/forwarding", clusterLink, slices.Index(r.listAllNodes(), node))
	lossDuration := time.Millisecond + r.drawDuration(10*time.Millisecond)
	ctx, cancel := context.WithCancel(r.t.Context())
	var toggler errgroup.Group
	toggler.Go(func() (err error) {
		for ; ctx.Err() == nil && err == nil; time.Sleep(20 * time.Millisecond) {
			err = os.WriteFile(setting, []byte("0"), 0)
			time.Sleep(lossDuration)
			err = errors.Join(err, os.WriteFile(setting, []byte("1"), 0))
		}
		return err
	})
	return func() {
		cancel()
		require.NoError(r.t, toggler.Wait())
	}
}
