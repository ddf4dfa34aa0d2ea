package mirror

import (
	"crypto/md5"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
)

// buildMD5Collision returns two contents above mockPhotoSize that start with a published collision.
func buildMD5Collision(t *testing.T) (first, second string) {
	first = "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak" +
		"\x80" + strings.Repeat("\x00", 47) + "\x40\x02" + strings.Repeat("\x00", 6+mockPhotoSize)
	second = strings.Replace(first, "4hAc", "4hEc", 1)
	require.Equal(t, md5.Sum([]byte(first)), md5.Sum([]byte(second)))
	return first, second
}

func TestOverwriteWithAnEqualMD5IsCopied(t *testing.T) {
	t.Parallel()
	first, second := buildMD5Collision(t)
	for name, overwrite := range map[string]func(*testing.T, *mockSites, *mirror){
		"change": func(_ *testing.T, s *mockSites, _ *mirror) { s.changeAndWait("photo", second) },
		"scan": func(t *testing.T, s *mockSites, m *mirror) {
			s.runLocked(func() { s.source["photo"], s.changeTimes["photo"] = second, time.Now().UnixMilli() })
			require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
			time.Sleep(time.Minute)
		},
		"retry": func(_ *testing.T, s *mockSites, _ *mirror) {
			s.runLocked(func() { s.writeStatus = http.StatusForbidden })
			s.changeAndWait("photo", second)
			s.runLocked(func() { s.writeStatus = 0 })
			time.Sleep(maxLaneRetryDelay)
		},
		"late write": func(_ *testing.T, s *mockSites, _ *mirror) {
			s.runLocked(func() { s.writeStatus = http.StatusServiceUnavailable })
			s.changeAndWait("photo", second)
			s.runLocked(func() { s.writeStatus = 0 })
			time.Sleep(5 * time.Minute)
			s.runLocked(func() { s.destination["photo"] = first })
			time.Sleep(20 * time.Minute)
		},
		"restore": func(t *testing.T, s *mockSites, m *mirror) {
			s.runLocked(func() {
				copiedAt := time.UnixMilli(s.changeTimes["photo"]).UTC()
				s.source["photo"], s.changeTimes["photo"] = second, copiedAt.Add(-time.Hour).UnixMilli()
				s.restores.Points = []indexquery.RestorePoint{{Time: copiedAt.Add(-time.Second).UnixMilli()}}
				s.interceptRequest = func(writer http.ResponseWriter, _ *http.Request) bool {
					writer.Header().Set("Last-Modified", copiedAt.Format(http.TimeFormat))
					return false
				}
			})
			require.NoError(t, m.restartAtEndOfLog(t.Context(), true))
			time.Sleep(time.Minute)
			s.runLocked(func() { require.Equal(t, first[:32], s.destination["photo"][:32]) })
			require.NoError(t, AcceptSource(m.Directory))
			time.Sleep(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 0)
				defer stop()
				s.changeAndWait("photo", first)
				time.Sleep(2 * maxClockSkew)
				overwrite(t, s, m)
				s.runLocked(func() {
					if actual := s.destination["photo"]; actual != second {
						t.Errorf("the copy starts with %.32q, expected %.32q", actual, second)
					}
				})
			})
		})
	}
}

func TestBodyIsTransferredOnlyAfterAPossibleOverwrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		content := strings.Repeat("x", mockPhotoSize+1)
		s.changeAndWait("old", content)
		time.Sleep(2 * maxClockSkew)
		s.changeAndWait("recent", content)
		var transfers []string
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				isDownload := request.URL.Query().Get("x-id") == "GetObject"
				if isDownload || request.Method == http.MethodPut {
					transfers = append(transfers, request.Method+" "+request.URL.Path)
				}
				if isDownload {
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
				return isDownload
			}
			target := indexcmd.ObjectKey{Bucket: mockSourceBucket.ID, Key: "recent"}
			s.appendCommand(indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{Target: target, Version: 1}})
		})
		time.Sleep(logReadDuration + time.Second)
		s.runLocked(func() { require.Empty(t, transfers) })

		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Equal(t, []string{"GET /photos/recent", "PUT /photos/recent"}, transfers) })
		require.Zero(t, countTasks(m))
	})
}
