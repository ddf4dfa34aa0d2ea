package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"photostore/internal/base/textfile"
)

const (
	certificateName = "cluster.photostore.invalid"
	// minSecretLength guards against a short password, which could be guessed offline from the
	// public key that every handshake shows.
	minSecretLength = 24
	// readOnlyPrefix is followed by the reader's private key and the nodes' certificate, in base64.
	readOnlyPrefix = "photostore-read-only:"
)

// secret is one line of the secret file.
type secret struct {
	text string
	// node has no private key if the line is a read-only credential.
	node, reader tls.Certificate
	// validity ends when the line is removed from the file.
	validity context.Context
	revoke   context.CancelFunc
}

func (s *secret) isReadOnly() bool { return s.node.PrivateKey == nil }

func (s *secret) getOwnCertificate() tls.Certificate {
	if s.isReadOnly() {
		return s.reader
	}
	return s.node
}

func (s *secret) formatReadOnly() string {
	seed := s.reader.PrivateKey.(ed25519.PrivateKey).Seed()
	return readOnlyPrefix + base64.RawURLEncoding.EncodeToString(slices.Concat(seed, s.node.Leaf.Raw))
}

// GenerateSecret returns a random cluster secret.
func GenerateSecret() string { return rand.Text() + rand.Text() }

// parseSecrets returns at least one secret, and none twice. No error shows a secret.
func parseSecrets(text string) (secrets []*secret, _ error) {
	for _, value := range textfile.ListValues(text) {
		parse := parseClusterSecret
		if strings.HasPrefix(value.Text, readOnlyPrefix) {
			parse = parseReadOnlyCredential
		}
		parsed := &secret{text: value.Text}
		if err := parse(parsed); err != nil {
			return nil, fmt.Errorf("line %d: %w", value.LineNumber, err)
		}
		if len(secrets) > 0 && parsed.isReadOnly() != secrets[0].isReadOnly() {
			return nil, fmt.Errorf("line %d: a file has either secrets or read-only credentials", value.LineNumber)
		}
		parsed.validity, parsed.revoke = context.WithCancel(context.Background())
		if !slices.ContainsFunc(secrets, func(other *secret) bool { return other.text == parsed.text }) {
			secrets = append(secrets, parsed)
		}
	}
	if len(secrets) == 0 {
		return nil, errors.New("there is no secret: every line is empty or a comment, which starts with #")
	}
	return secrets, nil
}

// parseClusterSecret refuses a title or a comment in another syntax, which anyone could guess.
func parseClusterSecret(s *secret) error {
	if strings.ContainsFunc(s.text, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return errors.New("a secret is printable ASCII without spaces, and a comment is a line that starts with #")
	}
	if len(s.text) < minSecretLength {
		return fmt.Errorf("a secret has %d characters, and the minimum is %d", len(s.text), minSecretLength)
	}
	nodeSeed, nodeErr := hkdf.Key(sha256.New, []byte(s.text), nil, "photostore transport key 1", ed25519.SeedSize)
	readerSeed, readerErr := hkdf.Key(sha256.New, []byte(s.text), nil, "photostore/read-only/1", ed25519.SeedSize)
	if err := errors.Join(nodeErr, readerErr); err != nil {
		return err
	}
	s.node, nodeErr = deriveCertificate(nodeSeed, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	s.reader, readerErr = deriveCertificate(readerSeed, x509.ExtKeyUsageClientAuth)
	return errors.Join(nodeErr, readerErr)
}

func parseReadOnlyCredential(s *secret) error {
	content, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(s.text, readOnlyPrefix))
	if err == nil {
		s.node.Leaf, err = x509.ParseCertificate(content[min(len(content), ed25519.SeedSize):])
	}
	if err != nil {
		return fmt.Errorf("the read-only credential is truncated or damaged: %w", err)
	}
	s.reader, err = deriveCertificate(content[:ed25519.SeedSize], x509.ExtKeyUsageClientAuth)
	return err
}

// deriveCertificate returns the same self-signed certificate in every process that has seed.
// It is valid at all times, so that a wrong clock cannot isolate a node.
func deriveCertificate(seed []byte, usages ...x509.ExtKeyUsage) (tls.Certificate, error) {
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: certificateName},
		DNSNames:     []string{certificateName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  usages,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
