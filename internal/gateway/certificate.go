package gateway

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"photostore/internal/base/textfile"
)

const (
	pemBlockStart = "-----BEGIN "
	// minRemainingValidity is how long a served chain must stay valid to be preferred to a shorter one.
	minRemainingValidity = 30 * time.Minute
)

// certificateSource serves a TLS certificate from files that may be replaced at any time.
type certificateSource struct {
	certificateFile, keyFile string
	certificate              atomic.Pointer[tls.Certificate]
	// certificatePEM and keyPEM are the contents that reloadCertificate last parsed.
	certificatePEM, keyPEM string
	// pending is their certificate while installPending refuses it, and otherwise nil.
	pending *tls.Certificate
}

// reloadCertificate reports whether it installed a new certificate. After an error, such as a
// certificate that was replaced before its key, the previous one stays in use.
func (s *certificateSource) reloadCertificate() (bool, error) {
	certificatePEM, certificateErr := textfile.ReadFile(s.certificateFile)
	keyPEM, keyErr := textfile.ReadFile(s.keyFile)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return false, fmt.Errorf("read the TLS certificate and key: %w", err)
	}
	if s.certificate.Load() != nil && certificatePEM == s.certificatePEM && keyPEM == s.keyPEM {
		return s.pending != nil && s.installPending() == nil, nil
	}
	s.certificatePEM, s.keyPEM, s.pending = certificatePEM, keyPEM, nil
	certificate, err := tls.X509KeyPair([]byte(certificatePEM), []byte(keyPEM))
	if err == nil {
		err = checkChain([]byte(certificatePEM))
	}
	if err != nil {
		return false, fmt.Errorf("parse the TLS certificate %s and key %s: %w", s.certificateFile, s.keyFile, err)
	}
	s.pending = &certificate
	err = s.installPending()
	return err == nil, err
}

// installPending installs any first certificate, because there is no other to serve.
func (s *certificateSource) installPending() error {
	now, leaf := time.Now(), s.pending.Leaf
	switch served := s.certificate.Load(); {
	case served == nil:
	case now.Before(leaf.NotBefore) || now.After(leaf.NotAfter):
		return fmt.Errorf("the TLS certificate %s is valid only from %s to %s",
			s.certificateFile, leaf.NotBefore, leaf.NotAfter)
	case len(s.pending.Certificate) < len(served.Certificate) && !endsWithRoot(s.pending) &&
		!expiresBefore(served, now.Add(minRemainingValidity)):
		return fmt.Errorf("the TLS certificate file %s may be truncated: its chain has length %d, and the served "+
			"one %d; restart the gateway if the shorter chain is intended",
			s.certificateFile, len(s.pending.Certificate), len(served.Certificate))
	}
	s.certificate.Store(s.pending)
	s.pending = nil
	return nil
}

func endsWithRoot(chain *tls.Certificate) bool {
	last, err := x509.ParseCertificate(chain.Certificate[len(chain.Certificate)-1])
	return err == nil && last.CheckSignatureFrom(last) == nil
}

// expiresBefore reports whether any certificate of chain expires before instant.
func expiresBefore(chain *tls.Certificate, instant time.Time) bool {
	return slices.ContainsFunc(chain.Certificate, func(encoded []byte) bool {
		certificate, err := x509.ParseCertificate(encoded)
		return err == nil && certificate.NotAfter.Before(instant)
	})
}

// checkChain fails if a PEM block is damaged. tls.X509KeyPair skips such a block, and parses only the leaf.
func checkChain(chainPEM []byte) error {
	blockCount := 0
	for block, rest := pem.Decode(chainPEM); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
		if block.Type != "CERTIFICATE" {
			continue
		}
		// Only the framing is checked, because clients accept certificates that crypto/x509 refuses.
		var certificate struct{ Content, Algorithm, Signature asn1.RawValue }
		if _, err := asn1.Unmarshal(block.Bytes, &certificate); err != nil {
			return fmt.Errorf("PEM block %d: %w", blockCount, err)
		}
	}
	lastLine := chainPEM[bytes.LastIndexByte(chainPEM, '\n')+1:]
	endsInBlockStart := len(lastLine) > 0 && bytes.HasPrefix([]byte(pemBlockStart), lastLine)
	if endsInBlockStart || bytes.Count(chainPEM, []byte(pemBlockStart)) != blockCount {
		return fmt.Errorf("the file has an incomplete PEM block beside %d complete ones", blockCount)
	}
	return nil
}

func (s *certificateSource) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.certificate.Load(), nil
}
