package gateway

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// certificateFixture issues certificates for one key.
type certificateFixture struct {
	certificateSource
	t   *testing.T
	key ed25519.PrivateKey
}

func newCertificateFixture(t *testing.T) *certificateFixture {
	f := &certificateFixture{t: t, key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	f.certificateFile, f.keyFile = filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	key, err := x509.MarshalPKCS8PrivateKey(f.key)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return f
}

// issueCertificate returns a certificate that is valid for two hours, from startOffset after now.
func (f *certificateFixture) issueCertificate(serialNumber int64, startOffset time.Duration) string {
	start := time.Now().Add(startOffset)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(serialNumber), NotBefore: start, NotAfter: start.Add(2 * time.Hour),
	}
	certificate, err := x509.CreateCertificate(nil, template, template, f.key.Public(), f.key)
	require.NoError(f.t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
}

// installChain returns the serial number that is served afterwards.
func (f *certificateFixture) installChain(chain string) (int64, error) {
	require.NoError(f.t, os.WriteFile(f.certificateFile, []byte(chain), 0o600))
	_, err := f.reloadCertificate()
	return f.certificate.Load().Leaf.SerialNumber.Int64(), err
}

func TestChainThatEndsWithinABlockIsNotLoaded(t *testing.T) {
	f := newCertificateFixture(t)
	_, err := f.installChain(f.issueCertificate(1, -time.Hour))
	require.NoError(t, err)
	leaf, intermediate := f.issueCertificate(2, -time.Hour), f.issueCertificate(3, -time.Hour)
	damagedChains := []string{
		leaf + intermediate[:100] + "\n" + intermediate, leaf + intermediate[:28] + intermediate[93:],
	}
	for size := 1; size < len(intermediate)-1; size++ {
		damagedChains = append(damagedChains, leaf+intermediate[:size])
	}
	for _, chain := range damagedChains {
		served, err := f.installChain(chain)
		require.Error(t, err, chain)
		require.EqualValues(t, 1, served)
	}
	served, err := f.installChain("subject=leaf\n" + leaf + "\n" + intermediate + "# A comment.\n")
	require.NoError(t, err)
	assert.EqualValues(t, 2, served)
}

func TestCertificateReplacesAValidOneOnlyWithinItsValidityPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCertificateFixture(t)
		served, err := f.installChain(f.issueCertificate(1, -3*time.Hour))
		require.NoError(t, err, "a gateway starts with the only certificate that it has")
		assert.EqualValues(t, 1, served)
		_, err = f.installChain(f.issueCertificate(2, 0))
		require.NoError(t, err)

		early := f.issueCertificate(4, time.Minute)
		for _, chain := range []string{f.issueCertificate(3, -3*time.Hour), early} {
			served, err = f.installChain(chain)
			assert.ErrorContains(t, err, "is valid only from")
			assert.EqualValues(t, 2, served)
		}
		time.Sleep(time.Minute)
		served, err = f.installChain(early)
		require.NoError(t, err)
		assert.EqualValues(t, 4, served)
	})
}

func TestChainMayHaveACertificateThatOnlyClientsCanParse(t *testing.T) {
	f := newCertificateFixture(t)
	root, _ := pem.Decode([]byte(f.issueCertificate(0x55, -time.Hour)))
	// Go refuses a negative serial number, which some private roots have.
	root.Bytes = bytes.Replace(root.Bytes, []byte{2, 1, 0x55}, []byte{2, 1, 0xd5}, 1)
	_, err := x509.ParseCertificate(root.Bytes)
	require.Error(t, err)
	chain := f.issueCertificate(1, -time.Hour) + string(pem.EncodeToMemory(root))
	require.NoError(t, os.WriteFile(f.certificateFile, []byte(chain), 0o600))
	_, err = f.reloadCertificate()
	require.NoError(t, err)
}

func TestChainThatEndsBetweenTwoBlocksReplacesOnlyAnExpiringOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCertificateFixture(t)
		leaf, intermediate := f.issueCertificate(1, 0), f.issueCertificate(2, -time.Hour)
		_, err := f.installChain(leaf + intermediate)
		require.NoError(t, err)
		for _, truncated := range []string{leaf, f.issueCertificate(3, 0)} {
			_, err = f.installChain(truncated)
			require.ErrorContains(t, err, "may be truncated")
			require.Len(t, f.certificate.Load().Certificate, 2)
		}
		time.Sleep(time.Hour - minRemainingValidity + time.Second)
		isInstalled, err := f.reloadCertificate()
		require.NoError(t, err)
		require.True(t, isInstalled, "the served intermediate is about to expire")
	})
}

func TestShorterChainThatEndsWithARootIsLoaded(t *testing.T) {
	f := newCertificateFixture(t)
	_, err := f.installChain(f.issueCertificate(1, 0) + f.issueCertificate(2, 0))
	require.NoError(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(3), NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
	}
	root, err := x509.CreateCertificate(nil, template, template, f.key.Public(), f.key)
	require.NoError(t, err)
	served, err := f.installChain(string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root})))
	require.NoError(t, err)
	require.EqualValues(t, 3, served)
}
