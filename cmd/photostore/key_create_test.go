package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCredentialsFileIsNotTakenForASecret(t *testing.T) {
	const secret = "exampleSecret/0123456789+abc"
	for _, input := range []string{
		"Access key ID,Secret access key\r\nEXAMPLE," + secret + "\r\n", "EXAMPLE," + secret,
		"[default]\naws_secret_access_key = " + secret, "aws_secret_access_key = " + secret,
		"export AWS_SECRET_ACCESS_KEY=" + secret, `{"accessKey":"EXAMPLE","secretKey":"` + secret + `"}`,
	} {
		_, err := readImportedSecret(strings.NewReader(input), false, "EXAMPLE")
		require.ErrorContains(t, err, "give only the secret access key", input)
	}
	imported, err := readImportedSecret(strings.NewReader(secret+"\r\n\r\n"), false, "EXAMPLE")
	require.NoError(t, err)
	require.Equal(t, secret, imported)
}
