package migration

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func readContentWithTitle(t *testing.T, title string) content {
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Amz-Meta-Title", title)
	}))
	defer store.Close()
	remote, err := OpenRemote(t.Context(), RcloneConfig{
		"store": {"type": "s3", "endpoint": store.URL, "access_key_id": "a", "secret_access_key": "b"},
	}, "store:photos")
	require.NoError(t, err)
	result, err := remote.readContent(t.Context(), &entry{key: "photo"})
	require.NoError(t, err)
	return result
}

func TestMetadataIsComparedAsText(t *testing.T) {
	target := readContentWithTitle(t, "=?UTF-8?b?S2Vzw6Q=?=")
	for _, title := range []string{"Kesä", "Kes\xe4", "=?UTF-8?Q?Kes=C3=A4?="} {
		require.Empty(t, describeDifference(readContentWithTitle(t, title), target))
	}
	require.NotEmpty(t, describeDifference(readContentWithTitle(t, "Kesö"), target))
}
