package rpc

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func mustCreateCredentials(t *testing.T, lines ...string) *Credentials {
	credentials, err := NewCredentials(strings.Join(lines, "\n"))
	require.NoError(t, err)
	return credentials
}

func TestReadOnlyCredentialCannotActAsAServer(t *testing.T) {
	full := mustCreateCredentials(t, GenerateSecret())
	reader := mustCreateCredentials(t, full.DeriveReadOnly()...)
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	go func() {
		_ = tls.Server(serverEnd, reader.identity.Load().serverConfig).Handshake()
		_ = serverEnd.Close()
	}()
	var verificationError *tls.CertificateVerificationError
	require.ErrorAs(t, tls.Client(discardAlerts{clientEnd, new(int)}, full.identity.Load().clientConfig).Handshake(),
		&verificationError)
}

// discardAlerts drops every write after the first, which would block on a pipe whose other end is writing too.
type discardAlerts struct {
	net.Conn
	writeCount *int
}

func (c discardAlerts) Write(data []byte) (int, error) {
	if *c.writeCount++; *c.writeCount > 1 {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestUpdateRevokesOnlyRemovedSecrets(t *testing.T) {
	first, second := GenerateSecret(), GenerateSecret()
	credentials := mustCreateCredentials(t, first, second)
	secrets := credentials.identity.Load().secrets
	for _, refused := range []string{"", GenerateSecret(), first + "\nshort", credentials.DeriveReadOnly()[0],
		first + "\n" + credentials.DeriveReadOnly()[1]} {
		_, err := credentials.Update(refused)
		require.Error(t, err)
	}
	isChanged, err := credentials.Update("# comment\n" + first + "\n" + second + "\n" + first)
	require.NoError(t, err)
	require.False(t, isChanged)

	limited := credentials.ForCluster(1)
	isChanged, err = credentials.Update(second)
	require.NoError(t, err)
	require.True(t, isChanged)
	require.Equal(t, []string{second}, limited.GetSecrets())
	require.Error(t, secrets[0].validity.Err())
	require.NoError(t, secrets[1].validity.Err())
}

func FuzzNewCredentials(f *testing.F) {
	const secret = "0123456789abcdefghijklmnop"
	credentials, err := NewCredentials(secret)
	require.NoError(f, err)
	f.Add(secret)
	f.Add(credentials.DeriveReadOnly()[0])
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := NewCredentials(text); err == nil {
			require.True(t, mustCreateCredentials(t, parsed.DeriveReadOnly()...).IsReadOnly())
		}
	})
}
