package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/discovery"
)

type discoveryCommand struct {
	Listen string `default:"127.0.0.1:8002" help:"Address for plain HTTP without authentication. Port 0 selects a free port."`
	adminFlags
}

func (*discoveryCommand) Help() string {
	return "Name the printed URL in the http_sd_configs of Prometheus. A read-only credential is enough."
}

func (c *discoveryCommand) Run(ctx context.Context) error {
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
	targetsURL := fmt.Sprintf("http://%s/targets", listener.Addr())
	if !c.JSON {
		fmt.Printf("Serving the targets at %s\n", targetsURL)
	} else if err := printJSON(map[string]string{"url": targetsURL}); err != nil {
		return err
	}
	handler := &discovery.Handler{ReadStatus: func(ctx context.Context) (*statusapi.Status, error) {
		status, err := requestStatus(ctx, client)
		if err != nil {
			// Prometheus logs only the status code.
			fmt.Fprintln(os.Stderr, "cannot list the targets:", err)
		}
		return status, err
	}}
	if listener.Addr().(*net.TCPAddr).IP.IsLoopback() { // Any peer can read the targets.
		handler.GetToken = func() string { return client.GetTransport().GetCredentials().DeriveMetricsTokens()[0] }
	}
	mux := http.NewServeMux()
	mux.Handle("GET /targets", handler)
	return serveHTTP(ctx, listener, mux)
}
