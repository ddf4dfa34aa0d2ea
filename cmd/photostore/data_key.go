package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

// keySyncTimeout covers a node whose disk hangs.
const keySyncTimeout = 30 * time.Second

type dataKeyCommand struct {
	List      dataKeyListCommand      `cmd:"" default:"withargs" help:"List the data keys, without their secrets."`
	Rotate    dataKeyRotateCommand    `cmd:"" help:"Create a key that seals all new objects once a backup has it. The older keys stay."`
	Sync      dataKeySyncCommand      `cmd:"" help:"Succeed only if every data disk holds every key under every secret in --secret-file."`
	Reencrypt dataKeyReencryptCommand `cmd:"" help:"Count the objects that are unencrypted or under a former data key, and encrypt them under the current one."`
}

type dataKeySummary struct {
	ID        string    `json:"id"`
	CreatedAt time.Time `json:"created_at"`
	IsSealing bool      `json:"sealing"`
	// AwaitsBackup is set for the newest key until a backup holds it.
	AwaitsBackup bool `json:"awaits_backup,omitempty"`
}

type dataKeyListCommand struct{ adminFlags }

func (c *dataKeyListCommand) Run(ctx context.Context) error { return c.listDataKeys(ctx, nil) }

type dataKeyRotateCommand struct {
	adminFlags
	Now bool `help:"Use the key at once, although no backup has it yet."`
}

func (c *dataKeyRotateCommand) Run(ctx context.Context) error {
	key := model.GenerateDataKey()
	key.AwaitsBackup = !c.Now
	return c.listDataKeys(ctx, &indexcmd.AddDataKey{Key: key})
}

// listDataKeys commits added, unless it is nil, and prints the keys.
func (c *adminFlags) listDataKeys(ctx context.Context, added *indexcmd.AddDataKey) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	if added != nil {
		if _, err := client.Commit(ctx, indexcmd.Command{AddDataKey: added}); err != nil {
			return err
		}
	}
	result, state, err := client.Query(ctx, indexquery.Query{DataKeys: true})
	if err != nil {
		return err
	}
	summaries := []dataKeySummary{}
	for index, key := range result.DataKeys {
		summaries = append(summaries, dataKeySummary{
			key.ID.String(), time.UnixMilli(key.CreatedAt).UTC(), key.ID == state.SealingKey,
			key.AwaitsBackup && index == len(result.DataKeys)-1,
		})
	}
	if len(summaries) > 0 && summaries[len(summaries)-1].AwaitsBackup {
		fmt.Fprintln(os.Stderr, "The newest key seals nothing until a backup holds it. Run `photostore backup`, "+
			"or `photostore data-key rotate --now`.")
	}
	if c.JSON {
		return printJSON(summaries)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tCREATED\tUSE")
	for _, key := range summaries {
		use := selectText(key.IsSealing, "seals and opens", selectText(key.AwaitsBackup, "awaits a backup", "opens"))
		fmt.Fprintf(table, "%s\t%s\t%s\n", key.ID, key.CreatedAt.Format(time.RFC3339), use)
	}
	return table.Flush()
}

type dataKeySyncCommand struct{ adminFlags }

type keySyncSummary struct {
	SynchronizedCount int `json:"synchronized_nodes"`
	// Failures maps the name of a data node to what it lacks.
	Failures map[string]string `json:"failures"`
}

func (c *dataKeySyncCommand) Run(ctx context.Context) error {
	if err := c.requireClusterSecret(); err != nil {
		return err
	}
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	client := metaclient.New(metaclient.Config{Addresses: c.Meta, Credentials: credentials, Operator: getOperator()})
	defer client.Close()
	placementMap, err := client.RefreshMap(ctx)
	if err != nil {
		return err
	}
	wrappers, summary := seal.NewWrappers(credentials.GetSecrets()), keySyncSummary{Failures: map[string]string{}}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for node := range placementMap.Nodes() {
		if node.State == ring.NodeRetired || node.State == ring.NodeReplaced {
			continue
		}
		calls.Go(func() {
			err := syncNodeKeys(ctx, client, node, wrappers)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				summary.Failures[node.Name] = err.Error()
			} else {
				summary.SynchronizedCount++
			}
		})
	}
	calls.Wait()
	if c.JSON {
		err = printJSON(summary)
	} else {
		for _, name := range slices.Sorted(maps.Keys(summary.Failures)) {
			fmt.Printf("%q: %s\n", name, summary.Failures[name])
		}
		fmt.Printf("%d data disks hold every data key under all %d secrets.\n",
			summary.SynchronizedCount, len(wrappers))
	}
	if err == nil && len(summary.Failures) > 0 {
		return fmt.Errorf("%d data disks are not synchronized; do not remove a cluster secret yet",
			len(summary.Failures))
	}
	return err
}

func syncNodeKeys(ctx context.Context, client *metaclient.Client, node *ring.Node, wrappers []seal.Wrapper) error {
	ctx, cancel := context.WithTimeout(ctx, keySyncTimeout)
	defer cancel()
	response, err := wire.MethodSyncDataKeys.Call(ctx, client.GetTransport(),
		node.Address, &wire.SyncDataKeysRequest{DiskID: node.Disk})
	if err != nil {
		return err
	}
	for index, wrapper := range wrappers {
		if !slices.Contains(response.Wrappers, wrapper.ID) {
			return fmt.Errorf("the process does not have secret %d of the secret file; copy the file to its host, "+
				"and try again after 3 s", index+1)
		}
	}
	if len(response.Locked) > 0 {
		return fmt.Errorf("the disk holds the data keys %v only under another secret, and the index lacks them; "+
			"append that secret to the node's secret file", response.Locked)
	}
	return nil
}
