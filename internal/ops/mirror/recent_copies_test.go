package mirror

import (
	"maps"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreOfAForeignDestinationIsRepaired(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		newContent string
		restarts   bool
	}{
		"overwrite": {"new content", false}, "overwrite and restart": {"new content", true}, "delete": {"", false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &mockSites{
					source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{},
				}
				directory := t.TempDir()
				_, stop := s.startMirror(t, directory, 0)
				defer func() { stop() }()
				s.changeAndWait("dir/photo", "old content")
				var backup map[string]string
				s.runLocked(func() { backup = maps.Clone(s.destination) })
				backupTime := time.Now().UTC().Format(http.TimeFormat)
				time.Sleep(time.Hour)
				s.changeAndWait("dir/photo", test.newContent)
				if test.restarts {
					stop()
				}
				s.runLocked(func() {
					s.destination = backup
					s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
						if s.destination["dir/photo"] == "old content" {
							writer.Header().Set("Last-Modified", backupTime)
						}
						if query := request.URL.Query(); query.Has("list-type") && !query.Has("prefix") {
							s.writeListing(writer, "dir/")
							return true
						}
						return false
					}
				})
				if test.restarts {
					_, stop = s.startMirror(t, directory, 0)
				}
				time.Sleep(2 * targetCheckInterval)
				s.runLocked(func() { require.Equal(t, s.source, s.destination) })
			})
		})
	}
}
