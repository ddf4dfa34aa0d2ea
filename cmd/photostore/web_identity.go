package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"text/tabwriter"
	"time"

	"photostore/internal/base/textfile"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/webidentity"
)

var roleNamePattern = regexp.MustCompile(`^[\w+=,.@-]{1,64}$`)

type roleCommand struct {
	Create roleCreateCommand `cmd:"" help:"Create a role that the users of an OpenID Connect issuer can assume."`
	Update roleUpdateCommand `cmd:"" help:"Change a role. A new policy applies to its existing sessions at once."`
	List   roleListCommand   `cmd:"" help:"List the roles. With --json, it includes their policies."`
	Revoke roleRevokeCommand `cmd:"" help:"Remove a role and end all its sessions."`
}

// roleDescription is a model.Role in the commands' output.
type roleDescription struct {
	Issuer             string `json:"issuer"`
	Audience           string `json:"audience"`
	Policy             string `json:"policy"`
	MaxDurationSeconds int64  `json:"max_duration_seconds"`
}

func describeRole(role *model.Role) *roleDescription {
	if role == nil {
		return nil
	}
	return &roleDescription{role.Issuer, role.Audience, role.Policy, int64(role.MaxDuration.Seconds())}
}

func (d *roleDescription) getMaxDuration() time.Duration {
	return time.Duration(d.MaxDurationSeconds) * time.Second
}

// roleFlags are common to the commands that define a role.
type roleFlags struct {
	adminFlags
	Name        string        `arg:"" help:"The last part of the role's ARN."`
	Issuer      string        `placeholder:"URL" help:"The claim iss of the tokens. Every gateway must be able to reach it."`
	Audience    string        `help:"The claim aud of the tokens, usually the application's client ID."`
	Policy      string        `type:"existingfile" placeholder:"FILE" help:"The IAM policy that grants the role's rights. Its variable jwt:sub is the token's subject."`
	MaxDuration time.Duration `help:"The longest session, from 15m to 12h. The default is 1h."`
}

// buildRole takes from previous whatever the flags omit.
func (f *roleFlags) buildRole(previous *roleDescription) (role *model.Role, err error) {
	role = &model.Role{
		Issuer: cmp.Or(f.Issuer, previous.Issuer), Audience: cmp.Or(f.Audience, previous.Audience),
		Policy:      previous.Policy,
		MaxDuration: cmp.Or(f.MaxDuration, previous.getMaxDuration(), model.DefaultSessionDuration),
	}
	if f.Policy != "" {
		if role.Policy, err = textfile.ReadFile(f.Policy); err != nil {
			return nil, err
		}
	}
	switch {
	case !roleNamePattern.MatchString(f.Name):
		return nil, fmt.Errorf("the name %.100q must be 1 to 64 letters, digits or characters of _+=,.@-", f.Name)
	case role.Issuer == "" || role.Audience == "" || (role.Policy == "" && f.Policy == ""):
		return nil, errors.New("a role needs --issuer, --audience and --policy")
	case role.MaxDuration < model.MinSessionDuration || role.MaxDuration > model.MaxSessionDuration:
		return nil, fmt.Errorf("--max-duration is %s, expected %s to %s",
			role.MaxDuration, model.MinSessionDuration, model.MaxSessionDuration)
	case len(role.Policy) > policy.MaxSize:
		return nil, fmt.Errorf("the policy has %d bytes, and the limit is %d", len(role.Policy), policy.MaxSize)
	}
	if err := webidentity.ValidateURL(role.Issuer); err != nil {
		return nil, fmt.Errorf("--issuer %w", err)
	}
	_, err = policy.ParseIdentityPolicy([]byte(role.Policy))
	return role, err
}

// commitRole prints the role once command has taken effect.
func (f *roleFlags) commitRole(ctx context.Context, client *metaclient.Client, command indexcmd.Command) error {
	if err := commitInFormat6(ctx, client, command); err != nil {
		return err
	}
	key, err := findKey(ctx, client, model.RoleIDPrefix+f.Name)
	if err != nil {
		return err
	}
	if f.JSON {
		return printJSON(key)
	}
	fmt.Printf("Tokens of %s for the audience %q can assume %s.\n", key.Role.Issuer, key.Role.Audience, key.ARN)
	return nil
}

type roleCreateCommand struct{ roleFlags }

func (c *roleCreateCommand) Run(ctx context.Context) (err error) {
	key := model.NewAccessKey(c.Name, nil)
	key.ID = model.RoleIDPrefix + c.Name
	if key.Role, err = c.buildRole(&roleDescription{}); err != nil {
		return err
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	return c.commitRole(ctx, client, indexcmd.Command{CreateAccessKey: &key})
}

type roleUpdateCommand struct{ roleFlags }

func (c *roleUpdateCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	key, err := findKey(ctx, client, model.RoleIDPrefix+c.Name)
	if err != nil {
		return err
	}
	update := &indexcmd.UpdateAccessKey{ID: key.ID}
	if update.Role, err = c.buildRole(key.Role); err != nil {
		return err
	}
	return c.commitRole(ctx, client, indexcmd.Command{UpdateAccessKey: update})
}

type roleListCommand struct{ adminFlags }

func (c *roleListCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	keys, err := listKeys(ctx, client)
	if err != nil {
		return err
	}
	keys = slices.DeleteFunc(keys, func(key keyDescription) bool { return key.Role == nil })
	if c.JSON {
		return printJSON(keys)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ARN\tISSUER\tAUDIENCE\tMAX DURATION")
	for _, key := range keys {
		fmt.Fprintf(table, "%s\t%s\t%q\t%s\n", key.ARN, key.Role.Issuer, key.Role.Audience, key.Role.getMaxDuration())
	}
	return table.Flush()
}

type roleRevokeCommand struct {
	adminFlags
	Name string `arg:"" help:"The last part of the role's ARN."`
}

func (c *roleRevokeCommand) Run(ctx context.Context) error {
	return (&keyRevokeCommand{adminFlags: c.adminFlags, ID: model.RoleIDPrefix + c.Name}).Run(ctx)
}
