package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"photostore/internal/base/textfile"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3"
)

const (
	// maxPrefixCount bounds the size of a key, and the cost of authorizing a request.
	maxPrefixCount = 16
	// minSecretSize is the least that MinIO issues.
	minSecretSize = 8
	maxSecretSize = 255
)

// accessKeyIDPattern excludes the characters that delimit the ID in an Authorization header.
var accessKeyIDPattern = regexp.MustCompile(`^[A-Za-z0-9._@+$-]{3,128}$`)

// rightsFlags are common to the commands that add a key.
type rightsFlags struct {
	adminFlags
	Read        []string `placeholder:"BUCKET" help:"Buckets in which the key may read and list objects. '*' means every bucket."`
	Write       []string `placeholder:"BUCKET" help:"Buckets in which the key may write and delete objects. Add --read to read them too."`
	Owner       []string `placeholder:"BUCKET" help:"Buckets that the key may read, write, create, configure and delete."`
	Prefix      []string `sep:"none" help:"Limit --read and --write to the object keys that start with this text. It can be repeated."`
	DenyDeletes bool     `help:"Refuse to delete objects and versions, and to overwrite an object without versioning."`
	DenyDestroy bool     `help:"Refuse whatever destroys a version: deleting it by its ID, and deleting or overwriting an object without versioning. A delete marker is allowed."`
}

func (f *rightsFlags) isRestricted() bool { return len(f.Prefix) > 0 || f.DenyDeletes || f.DenyDestroy }

// applyRights validates the flags and sets them in key.
func (f *rightsFlags) applyRights(key *model.AccessKey) error {
	key.Rights, key.Prefixes, key.DeniesDeletes = map[string]model.Right{}, f.Prefix, f.DenyDeletes
	key.DeniesDestruction = f.DenyDestroy
	bucketsByRight := map[model.Right][]string{
		model.RightRead: f.Read, model.RightWrite: f.Write, model.RightOwner: f.Owner,
	}
	for right, buckets := range bucketsByRight {
		for _, bucket := range buckets {
			if err := s3.ValidateBucketName(bucket); err != nil && bucket != model.AllBuckets {
				return err
			}
			key.Rights[bucket] |= right
		}
	}
	for _, prefix := range f.Prefix {
		if prefix == "" || len(prefix) > model.MaxKeySize || !utf8.ValidString(prefix) {
			return fmt.Errorf("--prefix %.64q must be 1 to %d bytes of UTF-8", prefix, model.MaxKeySize)
		}
	}
	switch {
	case len(key.Rights) == 0:
		return errors.New("the key needs a right: pass --read, --write or --owner with a bucket name or '*'")
	case len(f.Owner) > 0 && f.isRestricted():
		return errors.New("--owner excludes --prefix, --deny-deletes and --deny-destroy, " +
			"which an owner could evade with a policy or a lifecycle rule")
	case len(f.Prefix) > maxPrefixCount:
		return fmt.Errorf("the key has %d prefixes, and the limit is %d", len(f.Prefix), maxPrefixCount)
	case strings.ContainsFunc(key.Name, unicode.IsControl):
		return fmt.Errorf("the name %q contains a control character", key.Name)
	}
	return nil
}

// storeKey gives key the rights in the flags and commits it.
func (f *rightsFlags) storeKey(ctx context.Context, key *model.AccessKey) error {
	if err := f.applyRights(key); err != nil {
		return err
	}
	client, err := f.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.Commit(ctx, indexcmd.Command{CreateAccessKey: key})
	return err
}

type keyCreateCommand struct {
	Name string `arg:"" optional:"" help:"A label, such as the application that uses the key."`
	rightsFlags
}

func (c *keyCreateCommand) Run(ctx context.Context) error {
	key := model.NewAccessKey(c.Name, nil)
	if err := c.storeKey(ctx, &key); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(describeKey(key))
	}
	fmt.Printf(
		"# Rights: %s. The secret is shown only once.\nexport AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n",
		describeKey(key).formatRights(), key.ID, key.Secret)
	return nil
}

type keyImportCommand struct {
	ID   string `arg:"" help:"The access key ID."`
	Name string `arg:"" optional:"" help:"A label, such as the application that uses the key."`
	rightsFlags
}

func (c *keyImportCommand) Run(ctx context.Context) error {
	if !accessKeyIDPattern.MatchString(c.ID) {
		return fmt.Errorf("the access key ID %.200q must be 3 to 128 letters, digits or characters of ._@+$-", c.ID)
	}
	// An argument would show the secret in the process list and the shell history.
	info, err := os.Stdin.Stat()
	if err != nil {
		return err
	}
	secret, err := readImportedSecret(os.Stdin, info.Mode()&os.ModeCharDevice != 0, c.ID)
	if err != nil {
		return err
	}
	key := model.AccessKey{ID: c.ID, Secret: secret, Name: c.Name}
	if err := c.storeKey(ctx, &key); err != nil {
		return err
	}
	key.Secret = ""
	if c.JSON {
		return printJSON(describeKey(key))
	}
	fmt.Printf("Imported %s. Rights: %s.\n", key.ID, describeKey(key).formatRights())
	return nil
}

// assignmentPattern matches a line of a credentials file, an environment file or a JSON document.
var assignmentPattern = regexp.MustCompile(`(?i)secret_?(access_?)?key"?\s*[=:]`)

// readImportedSecret returns the only line of input. On a terminal, it waits for further lines only if the first could
// be a comment.
func readImportedSecret(input io.Reader, isTerminal bool, id string) (string, error) {
	reader := bufio.NewReader(io.LimitReader(textfile.NewReader(input), 2*maxSecretSize))
	line, err := reader.ReadString('\n')
	secret := textfile.TrimValue(line)
	var rest []byte
	if err == nil && (!isTerminal || strings.HasPrefix(secret, "#")) {
		rest, err = io.ReadAll(reader)
	}
	isText := utf8.ValidString(secret) && !strings.ContainsFunc(secret, unicode.IsControl)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return "", fmt.Errorf("read the secret from standard input: %w", err)
	case textfile.TrimValue(string(rest)) != "":
		return "", errors.New("standard input has several lines, so the first may be a comment or a header; " +
			"give only the secret access key")
	case assignmentPattern.MatchString(secret) || strings.Contains(secret, id+","):
		return "", errors.New("standard input looks like a line of a credentials file; give only the secret access key")
	case len(secret) < minSecretSize || len(secret) > maxSecretSize || !isText:
		return "", fmt.Errorf("the first line of standard input must be the secret access key: %d to %d bytes of text",
			minSecretSize, maxSecretSize)
	}
	return secret, nil
}
