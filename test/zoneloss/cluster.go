//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"photostore/internal/cluster/statusapi"
)

const (
	memberCount = 5
	firstPort   = 10000
	// disksPerHost and racksPerZone label the data nodes.
	disksPerHost = 5
	racksPerZone = 10
	// settleTimeout bounds each wait for the status.
	settleTimeout = 5 * time.Minute
)

// node is one server. Number k of each role is in zone (k-1) mod 3 + 1, as in `photostore dev`.
type node struct {
	name, address string
	zone          *zone
	arguments     []string
	isDataNode    bool
	process       *os.Process
}

type cluster struct {
	options
	zones           []*zone
	nodes, gateways []*node
	environment     []string
}

func (c *cluster) addNodes(role string, count int, listArguments func(index int, name string) []string) []*node {
	for index := range count {
		added := &node{name: fmt.Sprint(role, "-", index+1), zone: c.zones[index%zoneCount]}
		added.address = added.zone.getAddress(firstPort + len(c.nodes))
		added.arguments = append([]string{
			role, "--name", added.name, "--listen", added.address, "--zone", added.zone.getName(),
		}, listArguments(index, added.name)...)
		c.nodes = append(c.nodes, added)
	}
	return c.nodes[len(c.nodes)-count:]
}

// start creates the cluster, and returns when it is settled.
func (c *cluster) start() error {
	secretPath := filepath.Join(c.Directory, "secret")
	c.environment = append(os.Environ(), "PHOTOSTORE_SECRET_FILE="+secretPath)
	members := c.addNodes("meta", memberCount, func(_ int, name string) []string {
		return []string{"--dir", filepath.Join(c.Directory, name), "--host", name}
	})
	dataNodes := c.addNodes("data", c.DataNodes, func(index int, name string) []string {
		host := index / zoneCount / disksPerHost
		return []string{
			"--dir", filepath.Join(c.Directory, name), "--rack", fmt.Sprint("rack-", host%racksPerZone+1),
			"--host", fmt.Sprintf("host-%d-%d", index%zoneCount+1, host+1),
		}
	})
	for _, dataNode := range dataNodes {
		dataNode.isDataNode = true
	}
	c.gateways = c.addNodes("gateway", zoneCount*c.GatewaysPerZone, func(int, string) []string {
		return []string{"--cache-size=0", "--request-log=" + os.DevNull}
	})
	c.environment = append(c.environment, "PHOTOSTORE_META="+joinAddresses("", members))
	if err := c.runCommand(nil, "secret", secretPath); err != nil {
		return err
	}
	if err := c.startNodes(members); err != nil {
		return err
	}
	var key map[string]string
	err := c.runCommand(&key, "init", fmt.Sprint("--partitions=", c.Partitions),
		"--repair-delay", c.RepairDelay.String())
	if err != nil {
		return err
	}
	c.environment = append(c.environment,
		"AWS_ACCESS_KEY_ID="+key["access_key_id"], "AWS_SECRET_ACCESS_KEY="+key["secret_access_key"])
	if err := c.startNodes(c.nodes[memberCount:]); err != nil {
		return err
	}
	return c.waitUntilSafe()
}

func joinAddresses(scheme string, nodes []*node) string {
	var addresses []string
	for _, listed := range nodes {
		addresses = append(addresses, scheme+listed.address)
	}
	return strings.Join(addresses, ",")
}

func selectZone(nodes []*node, selected *zone) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate *node) bool { return candidate.zone != selected })
}

// newCommand returns a command that ends with this process.
func (c *cluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(c.Binary, arguments...)
	command.Env, command.SysProcAttr = slices.Clone(c.environment), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// startNodes leaves StartInterval between two starts, so that they do not take the CPUs of the running nodes.
func (c *cluster) startNodes(nodes []*node) error {
	for _, started := range nodes {
		logPath := filepath.Join(c.Directory, started.name+".log")
		logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		command := c.newCommand(started.arguments...)
		command.Stdout, command.Stderr = logFile, logFile
		if started.isDataNode {
			command.Env = append(command.Env, "GOMAXPROCS=1")
		}
		if started.isDataNode && len(c.DataNodeCPUs) > 0 {
			command.Args = append([]string{"taskset", "-c", c.DataNodeCPUs[started.zone.number-1]}, command.Args...)
			command.Path, command.Err = exec.LookPath("taskset")
		}
		err = started.zone.runInNamespace(command.Start)
		_ = logFile.Close() // Nothing was written through this descriptor.
		if err != nil {
			return fmt.Errorf("start %s: %w", started.name, err)
		}
		started.process = command.Process
		time.Sleep(c.StartInterval)
	}
	return nil
}

func signalNodes(nodes []*node, signal syscall.Signal) {
	for _, signaled := range nodes {
		if signaled.process != nil {
			_ = signaled.process.Signal(signal) // It fails only for a process that has ended.
		}
	}
}

func killNodes(nodes []*node) {
	signalNodes(nodes, syscall.SIGKILL)
	for _, killed := range nodes {
		if killed.process != nil {
			_, _ = killed.process.Wait() // The state is known.
			killed.process = nil
		}
	}
}

// runCommand runs in the last zone, which never fails.
func (c *cluster) runCommand(result any, arguments ...string) error {
	return c.runCommandIn(c.zones[zoneCount-1], result, arguments...)
}

// runCommandIn decodes the command's JSON into result, unless that is nil. It then ignores the exit status, which
// says for `status` and `bench` whether the result is good.
func (c *cluster) runCommandIn(location *zone, result any, arguments ...string) error {
	var output, messages bytes.Buffer
	command := c.newCommand(append(arguments, "--json")...)
	command.Stdout, command.Stderr = &output, &messages
	err := location.runInNamespace(command.Start)
	if err == nil {
		err = command.Wait()
	}
	if result != nil {
		err = json.Unmarshal(output.Bytes(), result)
	}
	if err != nil {
		return fmt.Errorf("photostore %s: %w: %s", strings.Join(arguments, " "), err, &messages)
	}
	return nil
}

func (c *cluster) waitUntilSafe() error {
	for deadline := time.Now().Add(settleTimeout); ; time.Sleep(time.Second) {
		var status statusapi.Status
		err := c.runCommand(&status, "status")
		isServing := !slices.ContainsFunc(status.Gateways,
			func(gateway statusapi.GatewayStatus) bool { return !gateway.IsUp })
		isComplete := len(status.DataNodes) == c.DataNodes && len(status.Gateways) == len(c.gateways)
		if isComplete && isServing && status.IsSettled && status.Safety == statusapi.SafetySafe {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %s, %d data nodes are %s and %s (last error: %w)",
				settleTimeout, len(status.DataNodes), status.Safety, status.Movement.State, err)
		}
	}
}
