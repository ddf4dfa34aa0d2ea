package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/console"
	"photostore/internal/ops/fsck"
)

// httpTimeout bounds a request, a response and an idle connection.
const httpTimeout = 30 * time.Second

// These let the next report of an outage arrive before the page discards the last one, after 3 s.
const (
	consoleQuorumTimeout = 1200 * time.Millisecond
	consoleProbeTimeout  = 800 * time.Millisecond
)

type consoleCommand struct {
	Listen string `default:"127.0.0.1:0" help:"Address for plain HTTP. Port 0 selects a free port."`
	adminFlags
}

func (*consoleCommand) Help() string {
	return "The printed URL holds a random token, without which every request is refused. The token changes " +
		"at each start. Reach a remote console through an SSH tunnel or an HTTPS proxy."
}

func (c *consoleCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("%w; give --listen a free address of this host", err)
	}
	defer listener.Close()
	token := rand.Text()
	pageURL := fmt.Sprintf("http://%s/%s/", listener.Addr(), token)
	if !c.JSON {
		fmt.Printf("Open %s\nAnyone with this URL can read the status and look up objects. Press Ctrl-C to stop.\n",
			pageURL)
	} else if err := printJSON(map[string]string{"url": pageURL}); err != nil {
		return err
	}

	return serveHTTP(ctx, listener, console.NewHandler(token, &consoleCluster{flags: &c.clusterFlags, client: client}))
}

// serveHTTP returns nil once ctx has ended.
func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadTimeout: httpTimeout, WriteTimeout: httpTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// consoleCluster implements console.Cluster.
type consoleCluster struct {
	flags  *clusterFlags
	client *metaclient.Client
}

func (c *consoleCluster) ReadStatus(ctx context.Context) (*statusapi.Status, error) {
	quorumCtx, cancel := context.WithTimeout(ctx, consoleQuorumTimeout)
	defer cancel()
	var status *statusapi.Status
	_, err := c.client.RefreshState(quorumCtx)
	if err == nil {
		status, err = requestStatus(ctx, c.client)
	}
	if err != nil {
		probeCtx, cancel := context.WithTimeout(ctx, consoleProbeTimeout)
		defer cancel()
		status = c.flags.describeOutage(probeCtx, c.client, err)
		// Silence on all sides may be this host's own slowness, so it needs the full timeout.
		if !slices.ContainsFunc(status.MetaNodes, func(node statusapi.MetaNodeStatus) bool { return node.IsUp }) {
			status = c.flags.describeOutage(ctx, c.client, err)
		}
		return status, nil
	}
	return status, nil
}

func (c *consoleCluster) ListBuckets(ctx context.Context) ([]indexquery.BucketUsage, error) {
	result, _, err := c.client.Query(ctx, indexquery.Query{BucketUsage: true})
	return result.BucketUsage, err
}

func (c *consoleCluster) LocateObject(ctx context.Context, bucket, key string) (*fsck.Location, error) {
	return fsck.LocateObject(ctx, c.client, bucket, key, "", false)
}
