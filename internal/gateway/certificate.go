package gateway

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
)

// certificateSource serves a TLS certificate from files that may be replaced at any time.
type certificateSource struct {
	certificateFile, keyFile string
	certificate              atomic.Pointer[tls.Certificate]
	// certificatePEM and keyPEM are the contents that reloadCertificate last parsed.
	certificatePEM, keyPEM []byte
}

// reloadCertificate reports whether it installed a new certificate. After an error, such as a
// certificate that was replaced before its key, the previous one stays in use.
func (s *certificateSource) reloadCertificate() (bool, error) {
	certificatePEM, certificateErr := os.ReadFile(s.certificateFile)
	keyPEM, keyErr := os.ReadFile(s.keyFile)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return false, fmt.Errorf("read the TLS certificate and key: %w", err)
	}
	if s.certificate.Load() != nil && bytes.Equal(certificatePEM, s.certificatePEM) && bytes.Equal(keyPEM, s.keyPEM) {
		return false, nil
	}
	s.certificatePEM, s.keyPEM = certificatePEM, keyPEM
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return false, fmt.Errorf("parse the TLS certificate %s and key %s: %w", s.certificateFile, s.keyFile, err)
	}
	s.certificate.Store(&certificate)
	return true, nil
}

func (s *certificateSource) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.certificate.Load(), nil
}
