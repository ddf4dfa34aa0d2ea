package main

import (
	"context"
	"fmt"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

type openCommand struct {
	adminFlags
	Key string `placeholder:"ID" help:"Admit only this access key, so that you can repeat changes to ACLs and buckets before other clients return."`
}

func (c *openCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	result, state, err := client.Query(ctx, indexquery.Query{ListAccessKeys: true})
	if err != nil {
		return err
	}
	update, message := &indexcmd.UpdateSettings{Open: true}, "The cluster is open to clients."
	if c.Key != "" && state.IsClosed {
		if !slices.ContainsFunc(result.AccessKeys, func(key model.AccessKey) bool { return key.ID == c.Key }) {
			return fmt.Errorf("--key is %q, expected an ID from `photostore key list`", c.Key)
		}
		update = &indexcmd.UpdateSettings{AdmittedAccessKey: &c.Key}
		message = "Only the access key " + c.Key + " is admitted. Next, make your changes, and run `photostore open`."
	}
	client.AcceptPendingCommits() // The data nodes may start later. A loss only closes the cluster again.
	defer warnOfPendingCommit(client)
	if _, err := client.Commit(ctx, indexcmd.Command{UpdateSettings: update}); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]bool{"open": update.Open})
	}
	fmt.Println(message)
	return nil
}
