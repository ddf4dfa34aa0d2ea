package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"photostore/internal/base/logwriter"
)

// newLogger returns a logger of standard error that lasts as long as the process.
func (f *nodeFlags) newLogger(nodeName string) *slog.Logger {
	newLoggerOf := func(destination io.Writer) *slog.Logger {
		options := &slog.HandlerOptions{Level: f.LogLevel}
		var handler slog.Handler = slog.NewTextHandler(destination, options)
		if f.JSON {
			handler = slog.NewJSONHandler(destination, options)
		}
		return slog.New(handler).With("node", nodeName)
	}
	return newLoggerOf(logwriter.New(os.Stderr, func(lineCount int) {
		newLoggerOf(os.Stderr).Error("dropped log lines while standard error was blocked", "count", lineCount)
	}))
}

// formatDefaultMemory returns the default of a role's --memory. It is below usualBytes if the cgroup
// or the machine is small. A quarter of such a limit remains for socket buffers and the page cache,
// unless the role would then have less than minBytes.
func formatDefaultMemory(usualBytes, minBytes uint64) string {
	defaultBytes := usualBytes
	for _, readLimit := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if limitBytes, err := readLimit(); err == nil {
			defaultBytes = min(defaultBytes, max(limitBytes/4*3, minBytes), limitBytes)
		}
	}
	return fmt.Sprintf("%dMiB", defaultBytes/humanize.MiByte)
}

// checkAdvertisedAddress returns an error unless other hosts can connect to address.
func checkAdvertisedAddress(address string) error {
	if host, port, err := net.SplitHostPort(address); err != nil || isWildcardHost(host) || port == "0" {
		return fmt.Errorf("other nodes cannot connect to %q; give --listen or --advertise this host's own name or "+
			"address, and a fixed port", address)
	}
	return nil
}

func isWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// findLocalHost returns this host's address on the route to the first of peers that resolves and has a route.
func findLocalHost(peers []string) (host string, failures error) {
	for _, peer := range peers {
		// Connecting a UDP socket selects a route and sends nothing.
		socket, err := net.Dial("udp", peer)
		if err == nil {
			return socket.LocalAddr().(*net.UDPAddr).IP.String(), socket.Close()
		}
		failures = errors.Join(failures, err)
	}
	return "", failures
}

// getMonitorAddress returns the address at which other hosts reach /metrics. A wildcard host becomes this
// host's address on the route to peers. The result is empty if there is no such route.
func (n *nodeEnvironment) getMonitorAddress(peers ...string) string {
	host, port, _ := net.SplitHostPort(n.telemetry.Address.String()) // A TCP address has a port.
	if isWildcardHost(host) {
		var err error
		if host, err = findLocalHost(peers); err != nil {
			n.logger.Warn("service discovery omits this node; give --monitor-listen a host", "error", err)
			return ""
		}
	}
	return net.JoinHostPort(host, port)
}

// completeAddresses sets the defaults of --listen and --advertise. A node that listens on every
// interface advertises the one that reaches the metadata nodes.
func (c *dataCommand) completeAddresses() error {
	host, port, _ := net.SplitHostPort(c.Listen) // net.Listen reports an invalid address.
	if c.Listen == "" || (c.Advertise == "" && port != "" && isWildcardHost(host)) {
		var err error
		if host, err = findLocalHost(c.Meta); err != nil {
			return fmt.Errorf("find the interface that reaches --meta: %w", err)
		}
		if c.Listen == "" {
			c.Listen = net.JoinHostPort(host, "0")
		} else {
			c.Advertise = net.JoinHostPort(host, port)
		}
	}
	if c.Advertise == "" {
		return nil
	}
	return checkAdvertisedAddress(c.Advertise)
}
