package rpc

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"

	"photostore/internal/base/textfile"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc/stream"
)

const (
	certificateName = "cluster.photostore.invalid"
	// minSecretLength guards against a short password, which could be guessed offline from the
	// public key that every handshake shows.
	minSecretLength = 24
)

// Credentials authenticate both ends of a connection as holders of the cluster secret.
type Credentials struct {
	clientConfig, serverConfig *tls.Config
	secrets                    []string
	// cluster is zero unless ForCluster has set it.
	cluster model.ClusterID
}

// ForCluster returns credentials for only one of the clusters that may share the secret. Zero allows any.
func (c *Credentials) ForCluster(cluster model.ClusterID) *Credentials {
	limited := *c
	limited.cluster = cluster
	return &limited
}

// CheckCluster returns an error if ForCluster has named another cluster. Zero, as on an empty node, passes.
func (c *Credentials) CheckCluster(cluster model.ClusterID) error {
	if c.cluster == 0 || cluster == 0 || cluster == c.cluster {
		return nil
	}
	return model.Errorf(model.CodeWrongCluster, "the node belongs to cluster %s, "+
		"and PHOTOSTORE_CLUSTER_ID or --cluster-id is %s", cluster.FormatHex(), c.cluster.FormatHex())
}

// GetSecrets returns the trusted secrets, under which data disks wrap the data keys.
func (c *Credentials) GetSecrets() []string { return c.secrets }

// GenerateSecret returns a random cluster secret.
func GenerateSecret() string { return rand.Text() + rand.Text() }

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

// validateSecret refuses a title or a comment in another syntax, which anyone could guess. No error shows the secret.
func validateSecret(secret string) error {
	if strings.ContainsFunc(secret, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return errors.New("a secret is printable ASCII without spaces, and a comment is a line that starts with #")
	}
	if len(secret) < minSecretLength {
		return fmt.Errorf("a secret has %d characters, and the minimum is %d", len(secret), minSecretLength)
	}
	return nil
}

// NewCredentials derives credentials from secrets, which has one secret on each line. The first
// identifies this process and all are trusted, so a secret can be rotated by rolling restarts.
// A line that starts with # is a comment.
func NewCredentials(secrets string) (*Credentials, error) {
	trusted := x509.NewCertPool()
	var certificates []tls.Certificate
	var trustedSecrets []string
	for _, value := range textfile.ListValues(secrets) {
		secret := value.Text
		if err := validateSecret(secret); err != nil {
			return nil, fmt.Errorf("line %d: %w", value.LineNumber, err)
		}
		certificate, err := deriveCertificate(secret)
		if err != nil {
			return nil, fmt.Errorf("derive a certificate: %w", err)
		}
		certificates = append(certificates, certificate)
		trustedSecrets = append(trustedSecrets, secret)
		trusted.AddCert(certificate.Leaf)
	}
	if len(certificates) == 0 {
		return nil, errors.New("there is no secret: every line is empty or a comment, which starts with #")
	}
	clientConfig := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  stream.ListProtocolNames(model.NewestFormat, model.OldestServedFormat),
		Certificates:                certificates[:1],
		ServerName:                  certificateName,
		RootCAs:                     trusted,
		ClientCAs:                   trusted,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	serverConfig := clientConfig.Clone()
	serverConfig.NextProtos = stream.ListProtocolNames(model.NewestFormat, model.Format1) // To explain the refusal.
	return &Credentials{clientConfig: clientConfig, serverConfig: serverConfig, secrets: trustedSecrets}, nil
}

// explainHandshakeError names the likely cause of a failed handshake with a server.
func explainHandshakeError(err error) error {
	// Package tls has no type for an alert from the peer.
	if strings.HasSuffix(err.Error(), "no application protocol") {
		return fmt.Errorf("the peer runs a release that cannot run beside this one; see docs/deploy.md: %w", err)
	}
	return fmt.Errorf("TLS handshake (do both ends have the same cluster secret?): %w", err)
}

// deriveCertificate returns the same self-signed certificate in every process that has secret.
// It is valid at all times, so that a wrong clock cannot isolate a node.
func deriveCertificate(secret string) (tls.Certificate, error) {
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "photostore transport key 1", ed25519.SeedSize)
	if err != nil {
		return tls.Certificate{}, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: certificateName},
		DNSNames:     []string{certificateName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
