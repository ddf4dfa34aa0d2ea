package rpc

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"photostore/internal/base/textfile"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/stream"
)

// Credentials authenticate both ends of a connection as holders of the cluster secret, or a client as the holder of a
// read-only credential.
type Credentials struct {
	// identity is shared with the results of ForCluster, and replaced by Update.
	identity *atomic.Pointer[identity]
	// cluster is zero unless ForCluster has set it.
	cluster model.ClusterID
	// hasPriority is set by WithPriority.
	hasPriority bool
}

// identity is the immutable result of one version of the secret file.
type identity struct {
	clientConfig, serverConfig *tls.Config
	// secrets has at least one element, and the first identifies this process.
	secrets []*secret
}

// ForCluster returns credentials for only one of the clusters that may share the secret. Zero allows any.
func (c *Credentials) ForCluster(cluster model.ClusterID) *Credentials {
	limited := *c
	limited.cluster = cluster
	return &limited
}

// HasCluster reports whether ForCluster has named a cluster.
func (c *Credentials) HasCluster() bool { return c.cluster != 0 }

// CheckCluster returns an error if ForCluster has named another cluster. Zero, as on an empty node, passes.
func (c *Credentials) CheckCluster(cluster model.ClusterID) error {
	if c.cluster == 0 || cluster == 0 || cluster == c.cluster {
		return nil
	}
	return model.Errorf(model.CodeWrongCluster, "the node belongs to cluster %s, "+
		"and PHOTOSTORE_CLUSTER_ID or --cluster-id is %s", cluster.FormatHex(), c.cluster.FormatHex())
}

// GetSecrets returns the trusted secrets, under which data disks wrap the data keys.
func (c *Credentials) GetSecrets() (texts []string) {
	for _, secret := range c.identity.Load().secrets {
		texts = append(texts, secret.text)
	}
	return texts
}

// IsReadOnly reports whether servers answer only the calls that a Method.RestrictReadOnly accepts.
func (c *Credentials) IsReadOnly() bool { return c.identity.Load().secrets[0].isReadOnly() }

// DeriveReadOnly returns one read-only credential for each secret.
func (c *Credentials) DeriveReadOnly() (texts []string) {
	for _, secret := range c.identity.Load().secrets {
		texts = append(texts, secret.formatReadOnly())
	}
	return texts
}

// DeriveMetricsTokens returns one token for each secret, with which a scraper reads the names in the metrics. A
// read-only credential gives the same token as its secret.
func (c *Credentials) DeriveMetricsTokens() (tokens []string) {
	for _, readOnly := range c.DeriveReadOnly() {
		digest := sha256.Sum256([]byte("photostore-metrics-token " + readOnly))
		tokens = append(tokens, hex.EncodeToString(digest[:16]))
	}
	return tokens
}

// LoadCredentials reads a cluster secret file. See NewCredentials for its format.
func LoadCredentials(path string) (*Credentials, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster secret: %w", err)
	}
	credentials, err := NewCredentials(content)
	if err != nil {
		return nil, fmt.Errorf("cluster secret file %s: %w", path, err)
	}
	return credentials, nil
}

// NewCredentials derives credentials from text, which has one secret or one read-only credential on each line. The
// first identifies this process and all are trusted, so a secret can be rotated without an outage.
// A line that starts with # is a comment.
func NewCredentials(text string) (*Credentials, error) {
	secrets, err := parseSecrets(text)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{identity: &atomic.Pointer[identity]{}}
	credentials.identity.Store(newIdentity(secrets))
	return credentials, nil
}

// Update replaces the secrets with those of text, and closes the connections that a removed one has authenticated.
// It refuses a text without any of the present secrets, which would isolate the process. Calls must not overlap.
func (c *Credentials) Update(text string) (isChanged bool, err error) {
	secrets, err := parseSecrets(text)
	if err != nil {
		return false, err
	}
	former := c.identity.Load().secrets
	removed := slices.Clone(former)
	for index, parsed := range secrets {
		if position := slices.IndexFunc(removed, func(s *secret) bool { return s.text == parsed.text }); position >= 0 {
			secrets[index] = removed[position]
			removed = slices.Delete(removed, position, position+1)
		}
	}
	if len(removed) == len(former) {
		return false, errors.New("the file has none of the secrets that are in use; keep one until every process " +
			"has the new one")
	}
	if slices.Equal(secrets, former) {
		return false, nil
	}
	c.identity.Store(newIdentity(secrets))
	for _, secret := range removed {
		secret.revoke()
	}
	return true, nil
}

func newIdentity(secrets []*secret) *identity {
	clientConfig := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  stream.ListProtocolNames(model.NewestFormat, model.OldestServedFormat),
		Certificates:                []tls.Certificate{secrets[0].getOwnCertificate()},
		ServerName:                  certificateName,
		RootCAs:                     x509.NewCertPool(),
		ClientCAs:                   x509.NewCertPool(),
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	for _, secret := range secrets {
		clientConfig.RootCAs.AddCert(secret.node.Leaf)
		clientConfig.ClientCAs.AddCert(secret.node.Leaf)
		clientConfig.ClientCAs.AddCert(secret.reader.Leaf)
	}
	serverConfig := clientConfig.Clone()
	serverConfig.NextProtos = stream.ListProtocolNames(model.NewestFormat, model.Format1) // To explain the refusal.
	return &identity{clientConfig: clientConfig, serverConfig: serverConfig, secrets: secrets}
}

// peer is what a handshake has proved about the other end.
type peer struct {
	format     model.Format
	isReadOnly bool
}

// authenticate runs the handshake of connection. It calls disconnect if the peer's secret is removed before ctx ends.
func (i *identity) authenticate(
	ctx context.Context, frames *stream.Stream, connection net.Conn,
	startTLS func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, disconnect func(),
) (peer, error) {
	format, err := frames.Handshake(connection, startTLS, config)
	if err != nil {
		return peer{}, err
	}
	certificate := frames.GetPeerCertificate()
	for _, secret := range i.secrets {
		if isReadOnly := certificate.Equal(secret.reader.Leaf); isReadOnly || certificate.Equal(secret.node.Leaf) {
			stopWatching := context.AfterFunc(secret.validity, disconnect)
			context.AfterFunc(ctx, func() { stopWatching() })
			return peer{format: format, isReadOnly: isReadOnly}, nil
		}
	}
	return peer{}, errors.New("the peer's certificate belongs to no secret")
}

// explainHandshakeError names the likely cause of a failed handshake with a server.
func explainHandshakeError(err error) error {
	// Package tls has no type for an alert from the peer.
	if strings.HasSuffix(err.Error(), "no application protocol") {
		return fmt.Errorf("the peer runs a release that cannot run beside this one; see docs/upgrade.md: %w", err)
	}
	return fmt.Errorf("TLS handshake (do both ends have the same cluster secret?): %w", err)
}
