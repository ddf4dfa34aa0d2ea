package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

type keyCommand struct {
	Create keyCreateCommand `cmd:"" help:"Create an access key and print its secret, which is never shown again."`
	Import keyImportCommand `cmd:"" help:"Add an existing access key of another store. Its secret is read from standard input."`
	List   keyListCommand   `cmd:"" help:"List the access keys and their rights."`
	Limit  keyLimitCommand  `cmd:"" help:"Limit the requests and the bandwidth of an access key and its sessions."`
	Revoke keyRevokeCommand `cmd:"" help:"Revoke an access key and its sessions. Every gateway refuses its next request."`
}

// keyDescription is an access key in the commands' output.
type keyDescription struct {
	ID        string    `json:"access_key_id"`
	Secret    string    `json:"secret_access_key,omitempty"`
	Name      string    `json:"name"`
	CreatedAt time.Time `json:"created_at,omitzero"`
	// Rights lists "read", "write" and "owner" by bucket.
	Rights            map[string][]string `json:"rights"`
	Prefixes          []string            `json:"prefixes,omitempty"`
	DeniesDeletes     bool                `json:"denies_deletes,omitempty"`
	DeniesDestruction bool                `json:"denies_destroy,omitempty"`
	// ARN names the key in a policy.
	ARN               string           `json:"arn"`
	Role              *roleDescription `json:"role,omitempty"`
	RequestsPerSecond int64            `json:"requests_per_second,omitempty"`
	BytesPerSecond    int64            `json:"bytes_per_second,omitempty"`
}

func describeKey(key model.AccessKey) keyDescription {
	description := keyDescription{ID: key.ID, Secret: key.Secret, Name: key.Name, Rights: map[string][]string{}}
	description.Prefixes, description.DeniesDeletes = key.Prefixes, key.DeniesDeletes
	description.DeniesDestruction = key.DeniesDestruction
	description.ARN, description.Role = key.GetARN(), describeRole(key.Role)
	description.RequestsPerSecond, description.BytesPerSecond = key.Limits.RequestsPerSecond, key.Limits.BytesPerSecond
	if key.CreatedAt != 0 {
		description.CreatedAt = time.UnixMilli(key.CreatedAt).UTC()
	}
	for bucket, rights := range key.Rights {
		description.Rights[bucket] = rights.ListNames()
	}
	return description
}

func (d keyDescription) formatRights() string {
	var entries []string
	for _, bucket := range slices.Sorted(maps.Keys(d.Rights)) {
		entries = append(entries, bucket+":"+strings.Join(d.Rights[bucket], "+"))
	}
	for _, prefix := range d.Prefixes {
		entries = append(entries, fmt.Sprintf("prefix=%q", prefix))
	}
	if d.DeniesDeletes {
		entries = append(entries, "deny-deletes")
	}
	if d.DeniesDestruction {
		entries = append(entries, "deny-destroy")
	}
	if d.Role != nil {
		entries = append(entries, "by the role's policy")
	}
	return strings.Join(entries, " ")
}

func (d keyDescription) formatLimits() string {
	var entries []string
	if d.RequestsPerSecond > 0 {
		entries = append(entries, fmt.Sprint(d.RequestsPerSecond, " requests/s"))
	}
	if d.BytesPerSecond > 0 {
		entries = append(entries, humanize.IBytes(uint64(d.BytesPerSecond))+"/s")
	}
	return cmp.Or(strings.Join(entries, ", "), "none")
}

func listKeys(ctx context.Context, client *metaclient.Client) ([]keyDescription, error) {
	result, _, err := client.Query(ctx, indexquery.Query{ListAccessKeys: true})
	descriptions := []keyDescription{}
	for _, key := range result.AccessKeys {
		descriptions = append(descriptions, describeKey(key))
	}
	return descriptions, err
}

func findKey(ctx context.Context, client *metaclient.Client, id string) (keyDescription, error) {
	keys, err := listKeys(ctx, client)
	if index := slices.IndexFunc(keys, func(key keyDescription) bool { return key.ID == id }); index >= 0 {
		return keys[index], err
	}
	return keyDescription{}, cmp.Or(err,
		fmt.Errorf("no access key has the ID %q; `photostore key list` shows the IDs", id))
}

type keyListCommand struct{ adminFlags }

func (c *keyListCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	keys, err := listKeys(ctx, client)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(keys)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ACCESS KEY ID\tNAME\tCREATED\tRIGHTS\tLIMITS")
	for _, key := range keys {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n",
			key.ID, key.Name, key.CreatedAt.Format(time.RFC3339), key.formatRights(), key.formatLimits())
	}
	return table.Flush()
}

type keyRevokeCommand struct {
	adminFlags
	ID string `arg:"" help:"The access key ID."`
}

func (c *keyRevokeCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	key, err := findKey(ctx, client, c.ID)
	if err != nil {
		return err
	}
	if _, err := client.Commit(ctx, indexcmd.Command{RevokeAccessKey: &c.ID}); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(key)
	}
	fmt.Printf("Revoked %s, its sessions and every URL that it signed.\n", c.ID)
	return nil
}
