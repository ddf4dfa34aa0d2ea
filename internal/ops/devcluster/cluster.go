package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/rpc"
)

// Cluster manages the cluster in one directory.
type Cluster struct {
	// Directory is an absolute path.
	Directory string
	// Executable is the photostore binary that the nodes run.
	Executable string
	// KillWithParent makes the kernel kill the nodes that this process starts when it exits.
	KillWithParent bool
}

// Create describes a new cluster in the directory, unless it holds one. It starts nothing.
func (c *Cluster) Create(options Options) (isCreated bool, err error) {
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return false, err
	}
	lock, err := c.lockLayout()
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if _, err := c.ReadLayout(); !errors.Is(err, errNoCluster) {
		return false, err
	}
	layout, err := newLayout(options)
	if err != nil {
		return false, err
	}
	if err := layout.buildInitializeCommand().Validate(); err != nil {
		return false, err
	}
	for _, name := range []string{secretFile, environmentFile, processesFile, certificateFile, keyFile} {
		if _, err := os.Lstat(c.getPath(name)); err == nil {
			return false, fmt.Errorf("%s exists and is not part of a cluster; select another directory",
				c.getPath(name))
		}
	}
	if err := c.writeFile(secretFile, []byte(rpc.GenerateSecret()+"\n")); err != nil {
		return false, err
	}
	if options.HTTPS {
		if err := c.WriteCertificate(); err != nil {
			return false, err
		}
	}
	return true, c.writeLayout(layout)
}

// Start starts every node that is not running, and returns once the cluster serves requests.
func (c *Cluster) Start(ctx context.Context) error {
	isNew := false
	err := c.UpdateLayout(func(layout *Layout) error {
		if err := c.startRole(layout, RoleMeta); err != nil {
			return err
		}
		isNew = !layout.IsInitialized
		if isNew {
			if err := c.initializeCluster(ctx, layout); err != nil {
				return err
			}
			layout.IsInitialized = true
			if err := c.writeLayout(layout); err != nil {
				return err
			}
		}
		return errors.Join(c.startRole(layout, RoleData), c.startRole(layout, RoleGateway))
	})
	if err != nil {
		return err
	}
	return c.waitUntilServing(ctx, isNew)
}

func (c *Cluster) startRole(layout *Layout, role Role) error {
	for index := range layout.Nodes {
		if node := &layout.Nodes[index]; node.Role == role && !c.IsRunning(node.Name) {
			if err := c.startProcess(layout, node); err != nil {
				return err
			}
		}
	}
	return nil
}

// StartNodes starts stopped nodes on whatever their directories hold. It does not wait for them.
func (c *Cluster) StartNodes(ctx context.Context, names ...string) error {
	return c.UpdateLayout(func(layout *Layout) error { return c.startNamedNodes(ctx, layout, names) })
}

func (c *Cluster) startNamedNodes(ctx context.Context, layout *Layout, names []string) error {
	for _, name := range names {
		node, err := layout.FindNode(name)
		if err != nil {
			return err
		}
		// The previous process may have been signalled only a moment ago.
		if err := c.WaitForExit(ctx, exitTimeout, name); err != nil {
			return fmt.Errorf("%s is already running, with PID %d", name, node.PID)
		}
		if err := c.startProcess(layout, node); err != nil {
			return err
		}
	}
	return nil
}

// AddNodes starts count new nodes and returns their names. For data nodes it returns once the
// cluster knows them all, so that a later status reflects the moves that they cause. A new metadata
// node waits to be added to the group.
func (c *Cluster) AddNodes(ctx context.Context, role Role, count int) (names []string, err error) {
	err = c.UpdateLayout(func(layout *Layout) error {
		names, err = layout.addNodes(role, count)
		if err != nil {
			return err
		}
		return c.startNamedNodes(ctx, layout, names)
	})
	if err == nil && role == RoleData {
		err = c.waitForDataNodes(ctx, startTimeout, names, false)
	}
	return names, err
}

// Stop ends every process. It drains the gateways first and the metadata nodes last.
func (c *Cluster) Stop(ctx context.Context) error {
	return c.UpdateLayout(func(layout *Layout) (err error) {
		for _, role := range []Role{RoleGateway, RoleData, RoleMeta} {
			err = errors.Join(err, c.stopProcesses(ctx, layout.ListNodes(role)))
		}
		layout.IsStopped = true
		return err
	})
}

// WaitForStop returns true when another process has stopped the cluster or removed its directory,
// and false when ctx ends.
func (c *Cluster) WaitForStop(ctx context.Context) bool {
	for {
		if wait.Sleep(ctx, 250*time.Millisecond) != nil {
			return false
		}
		if layout, err := c.ReadLayout(); errors.Is(err, errNoCluster) || (err == nil && layout.IsStopped) {
			return true
		}
	}
}
