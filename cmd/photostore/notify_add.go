package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/alecthomas/kong"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/notify"
)

type notifyAddCommand struct {
	destinationFlags
	Replace    bool                 `help:"Replace all settings of an existing destination. It keeps its backlog and its signing secret."`
	MaxBacklog uint64               `default:"100000000" help:"Undelivered events beyond which the oldest are dropped."`
	CAFile     kong.FileContentFlag `name:"ca-file" placeholder:"FILE" help:"PEM certificates that replace the system's roots. It implies --tls."`

	Webhook           string               `group:"Webhook" xor:"kind" placeholder:"URL" help:"Send signed POST requests to this URL."`
	SigningSecretFile kong.FileContentFlag `group:"Webhook" placeholder:"FILE" help:"Sign with this secret, and not with a new one."`
	BatchSize         int                  `group:"Webhook" default:"100" help:"Most events in one request."`
	Connections       int                  `group:"Webhook" default:"16" help:"Most concurrent requests."`

	Kafka            []string             `group:"Kafka" xor:"kind" and:"kafka" placeholder:"HOST:PORT" help:"Write to the Kafka cluster of these brokers."`
	Topic            string               `group:"Kafka" and:"kafka" help:"The topic."`
	TLS              bool                 `group:"Kafka" help:"Connect with TLS."`
	SASL             string               `group:"Kafka" and:"sasl" placeholder:"MECHANISM" help:"Authenticate with plain, scram-sha-256 or scram-sha-512."`
	SASLUser         string               `group:"Kafka" and:"sasl" name:"sasl-user" placeholder:"NAME" help:"The user name."`
	SASLPasswordFile kong.FileContentFlag `group:"Kafka" and:"sasl" name:"sasl-password-file" placeholder:"FILE" help:"The file with the password."`
}

// buildDestination gives a webhook a new secret unless the flags have one.
func (c *notifyAddCommand) buildDestination() (*model.Destination, error) {
	destination := &model.Destination{Name: c.Name, MaxBacklog: c.MaxBacklog, Authorities: c.CAFile}
	switch {
	case c.Webhook == "" && len(c.Kafka) == 0:
		return nil, errors.New("give --webhook URL, or --kafka HOST:PORT with --topic")
	case len(c.Kafka) > 0 && c.SigningSecretFile != nil:
		return nil, errors.New("--signing-secret-file applies only to --webhook")
	case len(c.Kafka) > 0:
		destination.Kafka = &model.Kafka{
			Brokers: c.Kafka, Topic: c.Topic, UsesTLS: c.TLS || c.CAFile != nil, Mechanism: strings.ToLower(c.SASL),
			User: c.SASLUser, Password: strings.TrimRight(string(c.SASLPasswordFile), "\r\n"),
		}
	case c.TLS || c.SASL != "":
		return nil, errors.New("--tls and --sasl apply only to --kafka; a webhook uses TLS if its URL has https")
	default:
		destination.Webhook = &model.Webhook{
			URL: c.Webhook, Secret: notify.GenerateSigningSecret(),
			BatchSize: c.BatchSize, ConnectionCount: c.Connections,
		}
		if c.SigningSecretFile != nil {
			destination.Webhook.Secret = strings.TrimSpace(string(c.SigningSecretFile))
		}
	}
	if c.CAFile != nil && len(c.CAFile) == 0 {
		return nil, errors.New("the file of --ca-file is empty")
	}
	return destination, notify.ValidateDestination(destination)
}

func (c *notifyAddCommand) Run(ctx context.Context) error {
	destination, err := c.buildDestination()
	if err != nil {
		return err
	}
	output := map[string]string{"name": c.Name, "arn": destination.FormatARN()}
	if webhook := destination.Webhook; webhook != nil && c.SigningSecretFile == nil {
		if c.Replace {
			webhook.Secret = ""
		} else {
			output["signing_secret"] = webhook.Secret
		}
	}
	if err := c.commitUpdate(ctx, indexcmd.UpdateDestination{Store: destination, IsForced: c.Replace}); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(output)
	}
	fmt.Printf("ARN             %s\n", output["arn"])
	if secret := output["signing_secret"]; secret != "" {
		fmt.Printf("Signing secret  %s\n\nStore the secret now. It is never shown again.\n", secret)
	}
	return nil
}
