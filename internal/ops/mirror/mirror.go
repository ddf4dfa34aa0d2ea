package mirror

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

const (
	// The delay after a failure doubles between these bounds.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// errorLifetime is how long the status shows a failure, and the interval at which failures are logged.
	errorLifetime = 10 * time.Second
)

// Index is the source's metadata. *metaclient.Client implements it and documents the methods.
type Index interface {
	Resolve(
		ctx context.Context, accessKeyID, bucket, key string, version model.VersionID,
	) (metaclient.Resolution, error)
	Query(ctx context.Context, query indexquery.Query) (indexquery.QueryResult, indexquery.State, error)
	Commit(ctx context.Context, command indexcmd.Command) (indexcmd.CommandResult, error)
}

// Log is the source's log. *changelog.Reader implements it and documents the method.
type Log interface {
	ReadAfter(ctx context.Context, position model.Witness) (changelog.Page, error)
}

// OpenContent returns a range of the verified body of a source object.
type OpenContent func(ctx context.Context, object *model.Object, offset, length int64) (io.ReadCloser, error)

// Config configures a mirror.
type Config struct {
	Name string
	// Directory holds the queue.
	Directory string
	Index     Index
	Log       Log
	// ReadArchive, unless nil, passes the archived log after position to visit.
	ReadArchive func(position model.Witness, visit func(changelog.Page) error) error
	OpenContent OpenContent
	Destination DestinationConfig
	// Buckets maps the name of each source bucket to its name at the destination.
	Buckets map[string]string
	// DeleteDelay is how long the destination keeps an object that the source has deleted.
	DeleteDelay time.Duration
	// SkipsACLs makes every object private at the destination.
	SkipsACLs bool
	// SendsStorageClasses sends the class with each upload. A later transition causes no upload.
	SendsStorageClasses bool
	// Concurrency bounds the changed keys in flight. Other tasks get a quarter as many in each lane.
	Concurrency int
	Logger      *slog.Logger
}

type mirror struct {
	Config
	queue          *queue
	destination    *destination
	keys           keyTable
	transfers      transferLimiter
	pendingUploads pendingUploads
	// uploadLocks has the results of getUploadLock.
	uploadLocks sync.Map
	// overloadedWorkerCount counts the workers whose key has met a full or overloaded destination.
	overloadedWorkerCount atomic.Int64
	// inheritedSequence is the sequence number of the last task that an earlier process has added.
	inheritedSequence uint64
	// historyStart is model.Settings.Format4UpgradedAt.
	historyStart int64
	// lastRetrySecond is the Unix time at which numberAttempt last followed a write without a definite answer.
	lastRetrySecond atomic.Int64
	// probes lets all workers wait for one probe of an unreachable store.
	probes singleflight.Group
	// refusedBuckets has each source bucket whose destination has refused its last listing.
	refusedBuckets sync.Map
	// lineageChecks shares checkLineage among the workers. lineageCheckTimes has each source bucket's last success.
	lineageChecks     singleflight.Group
	lineageCheckTimes sync.Map
	// holdMutex orders the start and the end of a hold with the recording of held keys.
	holdMutex sync.Mutex
	// unknownKeys, under holdMutex, is true for recent keys whose last line in HeldKeysFile has unknownAction.
	unknownKeys map[objectName]bool
	lastFailure atomic.Pointer[failure]
	failureLog  rate.Sometimes
}

type failure struct {
	message string
	time    time.Time
}

// Run mirrors until ctx ends. It fails only for a wrong configuration or a failure of Config.Directory.
func Run(ctx context.Context, config Config) error { return newMirror(config).run(ctx) }

func newMirror(config Config) *mirror {
	return &mirror{
		Config: config, destination: newDestination(config.Destination, config.Concurrency),
		failureLog: rate.Sometimes{Interval: errorLifetime},
	}
}

func (m *mirror) run(ctx context.Context) (err error) {
	if m.queue, err = openQueue(m.Directory, m.Logger); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.queue.database.Close()) }()
	m.destination.queue = m.queue
	m.queue.laneDelays[laneDeletions] = m.DeleteDelay
	m.inheritedSequence = m.queue.counters.LastSequence
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := m.prepareBuckets(groupCtx); err != nil {
			return err
		}
		group.Go(func() error { return m.runScans(groupCtx) })
		group.Go(func() error { return m.runReports(groupCtx) })
		group.Go(func() error { return m.runErasure(groupCtx) })
		group.Go(func() error { return m.runTargetChecks(groupCtx) })
		group.Go(func() error { return m.runOvertaking(groupCtx, group) })
		for selected := range laneCount {
			group.Go(func() error { return m.dispatchTasks(groupCtx, group, selected) })
		}
		return m.followLog(groupCtx)
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// recordFailure passes attributes only to the log. The report omits them and any URL, because the source's index
// would keep a key after its deletion.
func (m *mirror) recordFailure(err error, attributes ...any) {
	m.lastFailure.Store(&failure{formatWithoutURL(err), time.Now()})
	m.failureLog.Do(func() {
		m.Logger.Warn("the mirror will retry after a failure", append(attributes, "error", err)...)
	})
}

func formatWithoutURL(err error) string {
	if request, hasURL := errors.AsType[*url.Error](err); hasURL {
		return strings.ReplaceAll(err.Error(), request.Error(), request.Err.Error())
	}
	return err.Error()
}

// repeatUntilSuccess fails only if ctx ends, or with the configurationError of action.
func (m *mirror) repeatUntilSuccess(ctx context.Context, action func() error) error {
	for backoff := (wait.Backoff{}); ; {
		err := action()
		if _, isPermanent := errors.AsType[configurationError](err); err == nil || isPermanent || ctx.Err() != nil {
			return err
		}
		m.recordFailure(err)
		if err := wait.Sleep(ctx, backoff.Advance(minRetryDelay, maxRetryDelay)); err != nil {
			return err
		}
	}
}

// configurationError is a failure that no retry will cure.
type configurationError struct{ error }
