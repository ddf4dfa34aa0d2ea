package main

import (
	"context"
	"errors"
	"fmt"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

type keyLimitCommand struct {
	adminFlags
	ID        string    `arg:"" help:"The access key ID, or role/NAME."`
	Requests  *int64    `placeholder:"N" help:"Most requests a second through all gateways. 0 removes the limit."`
	Bandwidth *byteSize `placeholder:"SIZE" help:"Most bytes a second, uploads and downloads together, such as 100MiB. 0 removes the limit."`
}

func (c *keyLimitCommand) Run(ctx context.Context) error {
	switch {
	case c.Requests == nil && c.Bandwidth == nil:
		return errors.New("pass --requests, --bandwidth or both; `photostore key list` shows the present limits")
	case c.Requests != nil && *c.Requests < 0:
		return fmt.Errorf("--requests is %d, expected 0 or more", *c.Requests)
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	update := &indexcmd.UpdateAccessKey{ID: c.ID, RequestsPerSecond: c.Requests, BytesPerSecond: (*int64)(c.Bandwidth)}
	if err := commitInFormat6(ctx, client, indexcmd.Command{UpdateAccessKey: update}); err != nil {
		return err
	}
	key, err := findKey(ctx, client, c.ID)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(key)
	}
	fmt.Printf("Limits of %s and its sessions: %s.\n", c.ID, key.formatLimits())
	return nil
}

// commitInFormat6 commits a command that release 0.5.0 would refuse or misread.
func commitInFormat6(ctx context.Context, client *metaclient.Client, command indexcmd.Command) error {
	state, err := client.RefreshState(ctx)
	if err != nil {
		return err
	}
	if state.Format < model.Format6 {
		return fmt.Errorf("the cluster has format %d, and this command needs format %d; finish the upgrade first",
			state.Format, model.Format6)
	}
	_, err = client.Commit(ctx, command)
	return err
}
