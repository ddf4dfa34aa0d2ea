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
	"os"
	"slices"
	"strings"
	"time"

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
	config  *tls.Config
	secrets []string
	// commentCertificates are what release 0.1.0 derives from the comments. None is trusted.
	commentCertificates []*x509.Certificate
}

// GetSecrets returns the trusted secrets, under which data disks wrap the data keys.
func (c *Credentials) GetSecrets() []string { return c.secrets }

// GenerateSecret returns a random cluster secret.
func GenerateSecret() string { return rand.Text() + rand.Text() }

// LoadCredentials reads a cluster secret file. See NewCredentials for its format.
func LoadCredentials(path string) (*Credentials, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster secret: %w", err)
	}
	credentials, err := NewCredentials(string(content))
	if err != nil {
		return nil, fmt.Errorf("cluster secret file %s: %w", path, err)
	}
	return credentials, nil
}

// NewCredentials derives credentials from secrets, which has one secret on each line. The first
// identifies this process and all are trusted, so a secret can be rotated by rolling restarts.
// A line that starts with # is a comment.
func NewCredentials(secrets string) (*Credentials, error) {
	trusted := x509.NewCertPool()
	var certificates []tls.Certificate
	var commentCertificates []*x509.Certificate
	var trustedSecrets []string
	for line := range strings.Lines(secrets) {
		secret := strings.TrimSpace(line)
		if secret == "" {
			continue
		}
		isComment := strings.HasPrefix(secret, "#")
		if len(secret) < minSecretLength && !isComment {
			return nil, fmt.Errorf("a secret has %d characters, and the minimum is %d", len(secret), minSecretLength)
		}
		certificate, err := deriveCertificate(secret)
		if err != nil {
			return nil, fmt.Errorf("derive a certificate: %w", err)
		}
		if isComment {
			commentCertificates = append(commentCertificates, certificate.Leaf)
			continue
		}
		certificates = append(certificates, certificate)
		trustedSecrets = append(trustedSecrets, secret)
		trusted.AddCert(certificate.Leaf)
	}
	if len(certificates) == 0 {
		return nil, errors.New("there is no secret: every line is empty or a comment, which starts with #")
	}
	return &Credentials{secrets: trustedSecrets, commentCertificates: commentCertificates, config: &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  stream.ProtocolNames[:],
		Certificates:                certificates[:1],
		ServerName:                  certificateName,
		RootCAs:                     trusted,
		ClientCAs:                   trusted,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}, nil
}

// explainHandshakeError names the likely cause of a failed handshake with a server.
func (c *Credentials) explainHandshakeError(err error) error {
	rejection, isRejection := errors.AsType[*tls.CertificateVerificationError](err)
	if isRejection && slices.ContainsFunc(c.commentCertificates, rejection.UnverifiedCertificates[0].Equal) {
		return errors.New("TLS handshake: the peer runs release 0.1.0 and uses a # comment as its cluster secret; " +
			"move the secret to the first line of its file and restart it")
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
