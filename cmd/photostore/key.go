package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3"
)

type keyCommand struct {
	Create keyCreateCommand `cmd:"" help:"Create an access key and print its secret, which is never shown again."`
	List   keyListCommand   `cmd:"" help:"List the access keys and their rights."`
	Revoke keyRevokeCommand `cmd:"" help:"Revoke an access key. Every gateway refuses its next request."`
}

// keyDescription is an access key in the commands' output.
type keyDescription struct {
	ID        string    `json:"access_key_id"`
	Secret    string    `json:"secret_access_key,omitempty"`
	Name      string    `json:"name"`
	CreatedAt time.Time `json:"created_at,omitzero"`
	// Rights lists "read", "write" and "owner" by bucket.
	Rights map[string][]string `json:"rights"`
}

func describeKey(key model.AccessKey) keyDescription {
	description := keyDescription{ID: key.ID, Secret: key.Secret, Name: key.Name, Rights: map[string][]string{}}
	if key.CreatedAt != 0 {
		description.CreatedAt = time.UnixMilli(key.CreatedAt).UTC()
	}
	for bucket, rights := range key.Rights {
		for right, name := range map[model.Right]string{model.RightRead: "read", model.RightWrite: "write", model.RightOwner: "owner"} {
			if rights&right != 0 {
				description.Rights[bucket] = append(description.Rights[bucket], name)
			}
		}
		slices.Sort(description.Rights[bucket])
	}
	return description
}

func (d keyDescription) formatRights() string {
	var entries []string
	for _, bucket := range slices.Sorted(maps.Keys(d.Rights)) {
		entries = append(entries, bucket+":"+strings.Join(d.Rights[bucket], "+"))
	}
	return strings.Join(entries, " ")
}

type keyCreateCommand struct {
	adminFlags
	Name  string   `arg:"" optional:"" help:"A label, such as the application that uses the key."`
	Read  []string `placeholder:"BUCKET" help:"Buckets in which the key may read and list objects. '*' means every bucket."`
	Write []string `placeholder:"BUCKET" help:"Buckets in which the key may write and delete objects. Add --read to read them too."`
	Owner []string `placeholder:"BUCKET" help:"Buckets that the key may read, write, create, configure and delete."`
}

func (c *keyCreateCommand) Run(ctx context.Context) error {
	rights := map[string]model.Right{}
	for right, buckets := range map[model.Right][]string{model.RightRead: c.Read, model.RightWrite: c.Write, model.RightOwner: c.Owner} {
		for _, bucket := range buckets {
			if err := s3.ValidateBucketName(bucket); err != nil && bucket != model.AllBuckets {
				return err
			}
			rights[bucket] |= right
		}
	}
	if len(rights) == 0 {
		return errors.New("the key needs a right: pass --read, --write or --owner with a bucket name or '*'")
	}
	if strings.ContainsFunc(c.Name, unicode.IsControl) {
		return fmt.Errorf("the name %q contains a control character", c.Name)
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	key := model.NewAccessKey(c.Name, rights)
	if _, err := client.Commit(ctx, indexcmd.Command{CreateAccessKey: &key}); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(describeKey(key))
	}
	fmt.Printf("# Rights: %s. The secret is shown only once.\nexport AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n",
		describeKey(key).formatRights(), key.ID, key.Secret)
	return nil
}

func listKeys(ctx context.Context, client *metaclient.Client) ([]keyDescription, error) {
	result, _, err := client.Query(ctx, indexquery.Query{ListAccessKeys: true})
	descriptions := []keyDescription{}
	for _, key := range result.AccessKeys {
		descriptions = append(descriptions, describeKey(key))
	}
	return descriptions, err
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
	fmt.Fprintln(table, "ACCESS KEY ID\tNAME\tCREATED\tRIGHTS")
	for _, key := range keys {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", key.ID, key.Name, key.CreatedAt.Format(time.RFC3339), key.formatRights())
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
	keys, err := listKeys(ctx, client)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(keys, func(key keyDescription) bool { return key.ID == c.ID })
	if index < 0 {
		return fmt.Errorf("no access key has the ID %q; `photostore key list` shows the IDs", c.ID)
	}
	if _, err := client.Commit(ctx, indexcmd.Command{RevokeAccessKey: &c.ID}); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(keys[index])
	}
	fmt.Printf("Revoked %s and every URL that it signed.\n", c.ID)
	return nil
}
