package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// requestReplay sends a seed's requests for one key to a new bucket. Its answers contain no version ID, so
// those of two replays are comparable.
type requestReplay struct {
	overtakenPut
	name    string
	draws   *rand.Rand
	answers []string
	// versions has the IDs that the requests have received.
	versions []model.VersionID
}

func startRequestReplay(f *fixture, seed uint64) *requestReplay {
	r := &requestReplay{
		overtakenPut: overtakenPut{fixture: f}, name: fmt.Sprint("bucket-", f.GetState().Index),
		draws: rand.New(rand.NewPCG(seed, 0)), versions: []model.VersionID{model.NullVersion},
	}
	r.bucket = f.createBucket(model.Bucket{Name: r.name, Versioning: r.drawVersioning()})
	return r
}

func (r *requestReplay) drawVersioning() model.Versioning {
	return []model.Versioning{model.VersioningOff, model.VersioningEnabled, model.VersioningSuspended}[r.draws.IntN(3)]
}

func (r *requestReplay) recordListing() {
	page := r.query(indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{
		Range: indexquery.ListRange{Bucket: r.bucket, Limit: 100}, AllVersions: true,
	}}).Objects
	r.forbidBackdating(page.OvertakenUploads)
	for _, listed := range page.Objects {
		tags := r.resolveObject(r.name, "video", listed.Version).Attributes.Tags
		r.answers = append(r.answers, fmt.Sprint(listed.MD5[0], listed.IsDeleteMarker, listed.IsNullVersion, tags))
	}
}

func (r *requestReplay) sendRequests(count int) {
	for range count {
		label := byte(1 + r.draws.IntN(255))
		condition := [8]indexcmd.Condition{{IfMatch: "*"}, {IfReversible: true}, {IfAbsent: true}}[r.draws.IntN(8)]
		version := r.versions[int(label)%len(r.versions)]
		command := buildDelete(r.bucket, "video", model.LatestVersion)
		switch target := command.DeleteObject.Target; r.draws.IntN(12) {
		case 0:
			r.recordListing()
			continue
		case 1:
			command.DeleteObject.Version = version
		case 2, 10, 11:
			command = indexcmd.Command{UpdateObject: &indexcmd.UpdateObject{
				Target: target, SetTags: true, Tags: []model.Pair{{Name: fmt.Sprint(label)}},
			}}
		case 3:
			update := &indexcmd.UpdateBucket{Bucket: r.bucket, Versioning: r.drawVersioning()}
			command = indexcmd.Command{UpdateBucket: update}
		case 4, 5, 6:
			command.DeleteObject.Condition = condition
		default:
			command = r.buildPut(r.bucket, "video")
			command.PutObject.Condition, command.PutObject.Object.MD5[0] = condition, label
		}
		result := r.commit(command)
		if result.Version != 0 && !result.IsNullVersion {
			r.versions = append(r.versions, result.Version)
		}
		r.answers = append(r.answers, fmt.Sprint(getCode(result.Error), result.IsDeleteMarker))
		// A read after every edit would keep each PUT from preceding one.
		if command.UpdateObject == nil || label%4 == 0 {
			r.recordLookup()
		}
	}
}

func (r *requestReplay) recordLookup() {
	result := r.query(indexquery.Query{Resolve: &indexquery.ResolveQuery{Bucket: r.name, Key: "video"}})
	r.forbidBackdating(result.OvertakenUploads)
	if result.Object != nil {
		r.answers = append(r.answers, fmt.Sprint(result.Object.MD5[0], result.Object.Attributes.Tags))
	}
}

func (p *overtakenPut) forbidBackdating(uploads []indexcmd.UploadRef) {
	for _, upload := range uploads {
		p.requireCommit(indexcmd.Command{ForbidBackdating: &upload})
	}
}

// finishPut commits the large PUT, whose label is zero.
func (r *requestReplay) finishPut(isBackdated bool) indexcmd.CommandResult {
	r.command.IsBackdated, r.command.PutObject.Object.MD5[0] = isBackdated, 0
	return r.commitPut()
}

// Promise P2: an ordinary PUT at some time during the upload gives every request the same answer.
func TestBackdatedPutIsLinearizable(t *testing.T) {
	t.Parallel()
	const seedCount, earlierCount, concurrentCount = 3000, 2, 4
	f, backdatedCount := newFixture(t, 1), 0
	for seed := range uint64(seedCount) {
		actual := startRequestReplay(f, seed)
		actual.sendRequests(earlierCount)
		actual.beginUpload()
		actual.sendRequests(concurrentCount)
		result := actual.finishPut(true)
		if result.Error != nil {
			continue
		}
		actual.recordListing()
		isExplained := false
		for position := 0; position < concurrentCount && !isExplained; position++ {
			serial := startRequestReplay(f, seed)
			serial.sendRequests(earlierCount + position)
			serial.beginUpload()
			isNullVersion := serial.finishPut(false).IsNullVersion
			serial.sendRequests(concurrentCount - position)
			serial.recordListing()
			isExplained = isNullVersion == result.IsNullVersion && slices.Equal(serial.answers, actual.answers)
		}
		require.True(t, isExplained, "seed %d has the answers %q", seed, actual.answers)
		backdatedCount++
	}
	require.Greater(t, backdatedCount, seedCount/10)
}
