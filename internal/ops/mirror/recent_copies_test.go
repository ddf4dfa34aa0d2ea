package mirror

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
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

// checkRevertedDelete restores a foreign destination to its state before the last delete.
func checkRevertedDelete(t *testing.T, restartsMirror bool) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer func() { stop() }()
		s.changeAndWait("dir/photo", "content")
		s.changeAndWait("dir/photo", "")
		if restartsMirror {
			stop()
			_, stop = s.startMirror(t, m.Directory, 0)
			time.Sleep(2 * logReadDuration)
		}
		s.runLocked(func() {
			require.Empty(t, s.destination)
			s.destination["dir/photo"] = "content"
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				isFullListing := request.URL.Query().Has("list-type") && !request.URL.Query().Has("prefix")
				if isFullListing {
					s.writeListing(writer, "dir/")
				}
				return isFullListing
			}
		})
		time.Sleep(time.Hour)
		s.runLocked(func() {
			if len(s.destination) > 0 {
				violation = errors.New("the destination has the deleted key an hour after its restore")
			}
		})
	})
	return violation
}

// changeTags gives every object of the source one tag, and returns when the mirror has read that change of key.
func (s *mockSites) changeTags(key string) {
	tags := []model.Pair{{Name: "album", Value: "summer"}}
	s.runLocked(func() {
		s.editResolution = func(resolution *metaclient.Resolution) { resolution.Object.Attributes.Tags = tags }
		s.appendCommand(indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
			Target: indexcmd.ObjectKey{Bucket: mockSourceBucket.ID, Key: key}, SetTags: true, Tags: tags,
		}})
	})
	time.Sleep(2 * logReadDuration)
}

// checkRevertedTags restores a foreign destination to its state before the last change of tags.
func checkRevertedTags(t *testing.T, losesObject bool) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		hasTag := false
		s.runLocked(func() {
			s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
				isTagging := request.URL.Query().Has("tagging")
				switch {
				case request.Method == http.MethodPut:
					hasTag = hasTag || isTagging || request.Header.Get("X-Amz-Tagging") != ""
				case isTagging && hasTag:
					fmt.Fprint(writer,
						"<Tagging><TagSet><Tag><Key>album</Key><Value>summer</Value></Tag></TagSet></Tagging>")
				case isTagging:
					fmt.Fprint(writer, "<Tagging><TagSet/></Tagging>")
				case hasTag:
					writer.Header().Set("X-Amz-Tagging-Count", "1")
				}
				return isTagging
			}
		})
		s.changeTags("photo")
		s.runLocked(func() {
			require.True(t, hasTag)
			require.Zero(t, s.report.FailedCount)
			if hasTag = false; losesObject {
				clear(s.destination)
			}
		})
		time.Sleep(time.Hour)
		s.runLocked(func() {
			if !hasTag {
				violation = errors.New("the copy lacks its tag an hour after the restore of the destination")
			}
		})
	})
	return violation
}

func TestRestoreThatRevertsOnlyTagsOrDeletesIsRepaired(t *testing.T) {
	t.Parallel()
	assert.NoError(t, checkRevertedTags(t, true))
	assert.NoError(t, checkRevertedTags(t, false))
	assert.NoError(t, checkRevertedDelete(t, false))
	assert.NoError(t, checkRevertedDelete(t, true))
}

func TestNamelessDeleteIsFoundBehindLaterUploadsAndManyPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer func() { stop() }()
		s.changeAndWait("dir/photo", "content")
		s.changeAndWait("dir/photo", "")
		stop()
		s.logReadInterval = time.Second
		s.destination["dir/photo"] = "content"
		s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
			query := request.URL.Query()
			if !query.Has("list-type") || query.Has("prefix") {
				return false
			}
			if page, _ := strconv.Atoi(query.Get("continuation-token")); page < 4*maxSearchPageCount {
				fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%d"+
					"</NextContinuationToken><Contents><Key>photo-0</Key></Contents></ListBucketResult>", page+1)
			} else {
				s.writeListing(writer, "dir/")
			}
			return true
		}
		_, stop = s.startMirror(t, m.Directory, 0)
		for index := range 2 * maxRecentCopies {
			s.changeSource(fmt.Sprint("photo-", index), "content")
			time.Sleep(2 * recentCopyInterval)
		}
		time.Sleep(2 * targetCheckInterval)
		s.runLocked(func() { require.NotContains(t, s.destination, "dir/photo") })
	})
}
